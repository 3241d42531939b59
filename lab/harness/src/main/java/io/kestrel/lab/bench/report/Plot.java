package io.kestrel.lab.bench.report;

import io.kestrel.lab.bench.measure.Timeline.Mark;
import io.kestrel.lab.bench.measure.Timeline.Point;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Lines over time, as SVG with a legend. */
final class Plot {
    private static final List<String> COLOURS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444");
    private static final int WIDTH = 940;
    private static final int HEIGHT = 260;
    private static final int LEFT = 60;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 10;
    private static final int BOTTOM = HEIGHT - 22;
    private static final double SMALLEST_ON_LOG_SCALE = 0.1;

    private final Map<String, List<Point>> lines;
    private final boolean logarithmic;
    private final String unit;
    private final double endSeconds;
    private final List<Double> levels = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();

    Plot(Map<String, List<Point>> lines, boolean logarithmic, String unit) {
        this.unit = unit;
        this.lines = lines;
        this.logarithmic = logarithmic;
        List<Point> points = lines.values().stream().flatMap(List::stream).toList();
        endSeconds = points.stream().mapToDouble(Point::seconds).max().orElse(1);
        DoubleSummaryStatistics values = points.stream()
                .mapToDouble(Point::value)
                .filter(Double::isFinite)
                .summaryStatistics();
        double step = roundStep(values.getMax() / 5);
        levels.add(logarithmic ? powerOfTenBelow(Math.max(values.getMin(), SMALLEST_ON_LOG_SCALE)) : 0);
        do {
            levels.add(logarithmic ? levels.getLast() * 10 : levels.getLast() + step);
        } while (levels.getLast() < values.getMax());
    }

    String render(List<Mark> marks) {
        var legend = new StringBuilder();
        grid();
        marks.stream().filter(mark -> mark.seconds() <= endSeconds).forEach(this::mark);
        int drawn = 0;
        for (Map.Entry<String, List<Point>> line : lines.entrySet()) {
            String colour = COLOURS.get(drawn++ % COLOURS.size());
            line(line.getValue(), colour);
            legend.append(
                    "<span style='color:%s'>&#9679; %s</span>".formatted(colour, HtmlReport.escape(line.getKey())));
        }
        return "<div class=legend>%s</div><svg viewBox='0 0 %s %s'>\n%s</svg>\n".formatted(legend, WIDTH, HEIGHT, svg);
    }

    private void grid() {
        for (double level : levels) {
            draw("<path d='M%d %.1fH%d' stroke='#e3e6eb'/>", LEFT, y(level), RIGHT);
            draw("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 6, y(level) + 4, Numbers.format(level));
        }
        int step = (int) Math.max(1, roundStep(endSeconds / 10));
        for (int second = 0; second <= endSeconds; second += step) {
            draw("<text x='%.1f' y='%d' text-anchor='middle'>%d%s</text>", x(second), HEIGHT - 5, second, unit);
        }
    }

    private void mark(Mark mark) {
        double x = x(mark.seconds());
        draw("<path d='M%.1f %dV%d' stroke='#9aa3b0' stroke-dasharray='3 3'/>", x, TOP, BOTTOM);
        draw(
                "<text transform='translate(%.1f %d) rotate(90)'>%s</text>",
                x + 3, TOP + 2, HtmlReport.escape(mark.label()));
    }

    private void line(List<Point> points, String colour) {
        var path = new StringBuilder();
        boolean joined = false;
        for (Point point : points) {
            boolean present = Double.isFinite(point.value());
            if (present) {
                // "h0" makes a sample with no neighbours show as a dot.
                path.append(String.format(
                        Locale.ROOT, joined ? "L%.1f %.1f" : "M%.1f %.1fh0", x(point.seconds()), y(point.value())));
            }
            joined = present;
        }
        draw("<path d='%s' fill='none' stroke='%s' stroke-width='2' stroke-linecap='round'/>", path, colour);
    }

    private double x(double seconds) {
        return LEFT + (RIGHT - LEFT) * seconds / endSeconds;
    }

    private double y(double value) {
        double low = levels.getFirst();
        double high = levels.getLast();
        double share = logarithmic ? Math.log(Math.max(value, low) / low) / Math.log(high / low) : value / high;
        return BOTTOM - (BOTTOM - TOP) * share;
    }

    private void draw(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }

    /** The smallest of 1, 2 and 5 times a power of ten that is at least {@code rough}. */
    private static double roundStep(double rough) {
        if (rough <= 0) return 1;
        double power = powerOfTenBelow(rough);
        return power
                * IntStream.of(1, 2, 5)
                        .filter(factor -> factor * power >= rough)
                        .findFirst()
                        .orElse(10);
    }

    private static double powerOfTenBelow(double value) {
        return Math.pow(10, Math.floor(Math.log10(value)));
    }
}
