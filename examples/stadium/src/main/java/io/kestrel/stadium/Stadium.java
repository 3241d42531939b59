package io.kestrel.stadium;

import io.kestrel.tickets.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** What is on sale. */
final class Stadium {
    /**
     * @param name block, row and number, such as {@code C4-12}
     * @param x from the middle of the stage, in seat widths, as is {@code y}
     */
    record Seat(String name, double x, double y) {}

    /** A code has few uses here, so that one rush uses it up. */
    static final Rules RULES = new Rules(6, 200);

    static final List<String> SHOWS = List.of("friday", "saturday", "sunday");

    private static final int ROWS = 12;
    private static final int FIRST_ROW = 13;
    private static final int BLOCKS_A_SIDE = 3;
    private static final int BLOCKS_AN_END = 5;
    private static final double SIDE_BLOCK_WIDTH = 12;

    static final List<Seat> SEATS = layOut();

    private Stadium() {}

    static boolean has(String seat) {
        return SEATS.stream().anyMatch(each -> each.name().equals(seat));
    }

    /** The seats between two aisles, nearest to the floor first. */
    static List<List<String>> rows() {
        Map<String, List<String>> byRow = new LinkedHashMap<>();
        for (Seat seat : SEATS)
            byRow.computeIfAbsent(seat.name().substring(0, seat.name().indexOf('-')), _ -> new ArrayList<>())
                    .add(seat.name());
        return byRow.entrySet().stream()
                .sorted(Comparator.comparingInt(
                        row -> Integer.parseInt(row.getKey().substring(1))))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Each show has a promo code of its own, such as {@code EARLY-FRIDAY}. */
    static String codeOf(String show) {
        return "EARLY-" + show.toUpperCase(Locale.ROOT);
    }

    /** Clockwise: a straight side and a round end, and then the same turned by half a circle. */
    private static List<Seat> layOut() {
        List<Seat> seats = new ArrayList<>();
        double halfSide = BLOCKS_A_SIDE * SIDE_BLOCK_WIDTH / 2;
        char letter = 'A';
        for (int turn : new int[] {1, -1}) {
            for (int block = 0; block < BLOCKS_A_SIDE + BLOCKS_AN_END; block++, letter++) {
                boolean straight = block < BLOCKS_A_SIDE;
                for (int row = 1; row <= ROWS; row++) {
                    double radius = FIRST_ROW + row - 1;
                    double width = straight ? SIDE_BLOCK_WIDTH : radius * Math.PI / BLOCKS_AN_END;
                    int count = (int) Math.round(width) - 1; // One place is left for the aisle.
                    for (int number = 1; number <= count; number++) {
                        double along =
                                width * (straight ? block : block - BLOCKS_A_SIDE) + width * number / (count + 1);
                        double x = straight ? along - halfSide : halfSide + radius * Math.sin(along / radius);
                        double y = straight ? -radius : -radius * Math.cos(along / radius);
                        seats.add(new Seat("%c%s-%s".formatted(letter, row, number), turn * x, turn * y));
                    }
                }
            }
        }
        return List.copyOf(seats);
    }
}
