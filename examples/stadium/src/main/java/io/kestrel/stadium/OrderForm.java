package io.kestrel.stadium;

import io.kestrel.model.Data;
import io.kestrel.tickets.Order;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An order as the browser sends it. The log keeps what it is given for good, so everything is checked first.
 *
 * @param count in place of {@code seats}, for the best that are free
 * @param key the browser makes one for each order, and sends it again if it got no answer
 */
record OrderForm(
        @Nullable String fan,
        @Nullable List<String> seats,
        int count,
        @Nullable String code,
        @Nullable String key) {
    /** More than a fan may have, so that it is the store that holds them to their limit. */
    private static final int MOST_SEATS = 20;

    /** Names have all sorts of punctuation. Whatever shows one must treat it as text. */
    private static final Pattern NAME = Pattern.compile("(?=.*[\\p{L}\\p{N}])[^\\p{Cc}\\p{Cs}]{1,100}");

    Order toOrder(String show) {
        String name = checkedFan(fan);
        if (seats == null || seats.isEmpty()) throw new BadRequest("Choose a seat on the map first.");
        if (seats.size() > MOST_SEATS) throw new BadRequest("That is too many seats for one order.");
        for (String seat : seats) {
            if (!Stadium.has(seat)) throw new BadRequest("There is no seat " + seat + ".");
        }
        String orderKey = orderKey();
        return new Order(name, show, seats.stream().distinct().toList(), promoAt(show), Data.EMPTY, orderKey);
    }

    int checkedCount() {
        if (count < 1 || count > MOST_SEATS) throw new BadRequest("Ask for 1 to " + MOST_SEATS + " seats.");
        return count;
    }

    String orderKey() {
        return "order-" + checkedKey(key);
    }

    @Nullable
    String promoAt(String show) {
        if (code == null || code.isEmpty()) return null;
        if (!code.equals(Stadium.codeOf(show))) throw new BadRequest("This show has no code " + code + ".");
        return code;
    }

    static boolean isName(@Nullable String fan) {
        return fan != null && NAME.matcher(fan).matches();
    }

    static String checkedFan(@Nullable String fan) {
        if (fan == null || !isName(fan)) throw new BadRequest("Give a name of up to 100 characters.");
        return fan;
    }

    static String checkedKey(@Nullable String key) {
        if (key == null || !key.matches("[\\w-]{1,64}")) throw new BadRequest("An order needs a key, such as a UUID.");
        return key;
    }
}
