// A plot of the last minute, under the newest value of each series.

import { element, figure, redraw, shape } from "./dom.js";

const SPAN_MILLIS = 60_000;
const LONGEST_STEP_MILLIS = 5000;
const WIDTH = 420, HEIGHT = 140, LEFT = 34, TOP = 8, BOTTOM = HEIGHT - 18;

export class Chart {
  #points = [];
  #legend = element("div", { class: "legend" });
  #plot = shape("svg", { class: "plot", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, "aria-hidden": true });

  /** Each series is { label, tone, value(rates) }. A value of null leaves a gap. */
  constructor(card, series) {
    this.series = series;
    card.append(this.#legend, this.#plot);
    this.add(0, null);
  }

  add(millis, rates) {
    const values = this.series.map(series => (rates && series.value(rates)) ?? null);
    this.#points = [...this.#points.filter(point => millis - point.millis <= SPAN_MILLIS), { millis, values }];
    redraw(this.#legend, ...this.series.map(({ label, tone }, i) =>
      element("span", { class: tone }, element("b", {}, figure(values[i])), element("small", {}, label))));

    const top = roundedUp(Math.max(1, ...this.#points.flatMap(point => point.values)));
    const x = point => WIDTH - (millis - point.millis) / SPAN_MILLIS * (WIDTH - LEFT);
    const y = value => BOTTOM - value / top * (BOTTOM - TOP);
    const curves = this.series.flatMap(({ tone }, i) =>
      unbrokenRuns(this.#points, i).map(run => curve(run.map(point => [x(point), y(point.values[i])]), tone)));
    this.#plot.replaceChildren(...axes(top, y), ...curves.reverse());
  }
}

function axes(top, y) {
  const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 1 });
  return [
    ...[0, top / 2, top].flatMap(value => [
      shape("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
      shape("text", { x: LEFT - 6, y: y(value) + 3, "text-anchor": "end" }, compact.format(value)),
    ]),
    shape("text", { x: LEFT, y: HEIGHT - 3 }, "a minute ago"),
    shape("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
  ];
}

function curve(corners, tone) {
  const line = corners.join(" ");
  return shape("g", { class: tone },
    shape("polygon", { class: "area", points: `${corners[0][0]},${BOTTOM} ${line} ${corners.at(-1)[0]},${BOTTOM}` }),
    shape("polyline", { class: "curve", points: line }));
}

function unbrokenRuns(points, series) {
  const runs = [];
  let previous = null;
  for (const point of points) {
    const known = point.values[series] !== null;
    if (known && (!previous || point.millis - previous.millis > LONGEST_STEP_MILLIS)) runs.push([]);
    if (known) runs.at(-1).push(point);
    previous = known ? point : null;
  }
  return runs;
}

function roundedUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find(step => unit * step >= value);
}
