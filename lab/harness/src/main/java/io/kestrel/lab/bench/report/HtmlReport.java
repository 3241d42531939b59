package io.kestrel.lab.bench.report;

import io.kestrel.lab.bench.measure.Timeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A report and its plots as one page that needs no other file and no network. */
public final class HtmlReport {
    private static final String STYLE = """
            body { font: 15px/1.5 system-ui, sans-serif; color: #1d2430; max-width: 960px; margin: 2em auto; padding: 0 1em }
            h2 { font-size: 1.1em; margin: 1.8em 0 .3em }
            table { border-collapse: collapse; width: 100% }
            td { padding: .25em 1em .25em 0; border-bottom: 1px solid #e3e6eb; vertical-align: top }
            .good { color: #14733c; font-weight: 600 }
            .bad { color: #b3261e; font-weight: 600 }
            .legend span { margin-right: 1.2em; white-space: nowrap }
            svg { width: 100%; font-size: 11px; fill: #5b6472 }
            """;

    private final StringBuilder page = new StringBuilder();

    private HtmlReport() {}

    /** The latest timeline comes first, since a run begins with its yardstick. */
    public static String render(Report report, Map<String, Timeline> timelines) {
        var html = new HtmlReport();
        html.heading(report);
        html.targets(report.targets());
        report.tables().forEach(html::table);
        report.curves().forEach(html::plot);
        if (report.auditPassed()) new LinkedHashMap<>(timelines).reversed().forEach(html::plots);
        html.figures(report.figures());
        report.lostNodes().stream().filter(LostNode::asked).forEach(html::lost);
        return html.page.append("</html>\n").toString();
    }

    static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private void heading(Report report) {
        String title = "Kestrel bench " + escape(report.scenario());
        page.append("<!doctype html>\n<html lang=en><meta charset=utf-8><title>%s</title><style>%s</style>\n"
                .formatted(title, STYLE));
        report.lostUnasked().forEach(this::lost);
        page.append("<h1>%s</h1><p>Seed %s. %s processors, Java %s. Audit: %s</p>\n"
                .formatted(
                        title,
                        report.seed(),
                        Runtime.getRuntime().availableProcessors(),
                        Runtime.version().feature(),
                        report.auditPassed() ? "<span class=good>ok</span>" : "<span class=bad>failed</span>"));
        for (String violation : report.violations()) page.append("<p class=bad>%s</p>\n".formatted(escape(violation)));
        for (String note : report.notes()) page.append("<p>%s</p>\n".formatted(escape(note)));
    }

    private void lost(LostNode node) {
        page.append("<pre%s>%s</pre>\n".formatted(node.asked() ? "" : " class=bad", escape(node.describe())));
    }

    private void targets(List<Target> targets) {
        if (targets.isEmpty()) return;
        page.append("<h2>Targets</h2><table>\n");
        for (Target target : targets) {
            page.append("<tr><td>%s<td>%s<td>%s<td class=%s>%s\n"
                    .formatted(
                            escape(target.name()),
                            Numbers.format(target.measured()),
                            target.wanted(),
                            target.met() ? "good" : "bad",
                            target.verdict()));
        }
        page.append("</table>\n");
    }

    private void table(Table table) {
        page.append("<h2>%s</h2><table>\n".formatted(escape(table.title())));
        for (List<String> row : table.cells()) {
            page.append("<tr>");
            for (String cell : row) page.append("<td>").append(escape(cell));
            page.append('\n');
        }
        page.append("</table>\n");
    }

    private void plots(String title, Timeline timeline) {
        timeline.charts()
                .forEach((chart, lines) -> page.append(
                                "<h2>%s: %s</h2>\n".formatted(escape(chart.title()), escape(title)))
                        .append(new Plot(lines, chart.logarithmic(), " s").render(timeline.marks())));
    }

    private void plot(Report.Curves curves) {
        page.append("<h2>%s</h2>\n".formatted(escape(curves.title())))
                .append(new Plot(curves.lines(), false, "").render(List.of()));
    }

    private void figures(Map<String, Object> figures) {
        if (figures.isEmpty()) return;
        page.append("<h2>Figures</h2><table>\n");
        figures.forEach((name, value) ->
                page.append("<tr><td>%s<td>%s\n".formatted(escape(name), escape(Numbers.describe(value)))));
        page.append("</table>\n");
    }
}
