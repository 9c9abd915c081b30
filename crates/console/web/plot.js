// The plots of the last few minutes. Pointing at one shows that second's figures in all of them.

import { byId, compact, count, duration, element, swatch, timeOfDay } from "./dom.js";
import { events } from "./events.js";

const [LEAST_SECONDS, MOST_SECONDS] = [60, 300];
const [LEFT, TOP, BOTTOM] = [44, 8, 20];
const [BLUE, TEAL, VIOLET] = ["#5b9cf5", "#4cc2b0", "#a58bf0"];

/** @typedef {[label: string, colour: string, value: (rates: Rates) => number | undefined]} Series */
/** @typedef {{ title: string, timed?: boolean, series: Series[] }} Plot */

/**
 * @param {"request_time" | "write_time"} field
 * @returns {Series[]}
 */
const percentiles = (field) => [
  ["p99", VIOLET, (rates) => rates[field]?.p99_ms],
  ["p50", BLUE, (rates) => rates[field]?.p50_ms],
];

/** @type {Plot[]} */
const PLOTS = [
  {
    title: "Requests a second",
    series: [
      ["all", BLUE, (rates) => rates.requests],
      ["failed", "var(--bad)", (rates) => rates.errors],
      ["shed", "var(--warn)", (rates) => rates.shed],
    ],
  },
  { title: "Writes a second", series: [["commits", TEAL, (rates) => rates.writes]] },
  { title: "Request latency", timed: true, series: percentiles("request_time") },
  {
    title: "Write request latency",
    timed: true,
    series: [...percentiles("write_time"), ["a put", TEAL, (rates) => rates.save_time?.p50_ms]],
  },
];

/** @type {[number, Rates][]} */
let seconds = [];
/** @type {number | undefined} How far across the plots the pointer is, from 0 to 1. */
let pointer;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} [text]
 */
function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  made.textContent = text;
  return made;
}

const views = PLOTS.map((plot) => {
  const [now, svg] = [element("div", "now"), shape("svg", { role: "img", "aria-label": plot.title })];
  svg.addEventListener("pointermove", ({ clientX }) => {
    const { left, width } = svg.getBoundingClientRect();
    pointer = Math.max(0, (clientX - left - LEFT) / (width - LEFT));
    showPlots([]);
  });
  svg.addEventListener("pointerleave", () => {
    pointer = undefined;
    showPlots([]);
  });
  byId("plots").append(element("div", "panel plot", element("h2", "", plot.title), now, svg));
  return { ...plot, now, svg };
});

/** The last second that the plots have. */
export const plottedThrough = () => seconds.at(-1)?.[0] ?? 0;

/** @param {[number, Rates][]} more */
export function showPlots(more) {
  seconds = [...seconds, ...more.filter(([second]) => second > plottedThrough())];
  const end = plottedThrough();
  seconds = seconds.filter(([second]) => second > end - MOST_SECONDS);
  if (seconds.length > 0)
    views.forEach((view) => draw(view, Math.min(seconds[0][0], end - LEAST_SECONDS), end));
}

/**
 * A round number that is no less, and whose half is round too.
 * @param {number} value
 */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10);
}

/**
 * @param {(typeof views)[number]} view
 * @param {number} start
 * @param {number} end
 */
function draw({ series, timed, now, svg }, start, end) {
  const { width, height } = svg.getBoundingClientRect();
  const top = roundUp(
    Math.max(2, ...seconds.flatMap(([, rates]) => series.map(([, , value]) => value(rates) ?? 0))),
  );
  const x = (/** @type {number} */ second) => LEFT + ((width - LEFT - 1) * (second - start)) / (end - start);
  const y = (/** @type {number} */ value) => height - BOTTOM - ((height - BOTTOM - TOP) * value) / top;
  const upright = (/** @type {number} */ second, /** @type {Tone} */ tone) =>
    shape("line", { class: `mark ${tone}`, x1: x(second), x2: x(second), y1: y(top), y2: y(0) });

  const shapes = [0, top / 2, top].flatMap((value) => [
    shape("line", { class: "grid", x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
    shape(
      "text",
      { x: LEFT - 6, y: y(value) + 3.5, "text-anchor": "end" },
      (timed && value ? duration : compact)(value),
    ),
  ]);
  for (const { ms, tone } of events) {
    if (tone === "bad" && ms / 1000 > start && ms / 1000 <= end) shapes.push(upright(ms / 1000, tone));
  }
  series.forEach(([, colour, value], index) => {
    if (index > 0 && seconds.every(([, rates]) => !value(rates))) return;
    for (const stretch of stretches(value)) {
      const points = stretch.map(([second, figure]) => `${x(second)},${y(figure)}`).join(" ");
      const floor = `${x(stretch[stretch.length - 1][0])},${y(0)} ${x(stretch[0][0])},${y(0)}`;
      if (index === 0)
        shapes.push(shape("polygon", { class: "area", fill: colour, points: `${points} ${floor}` }));
      // A second on its own is a line of no length, which its round ends make a dot.
      shapes.push(
        shape("polyline", {
          class: "trace",
          stroke: colour,
          points: stretch.length > 1 ? points : `${points} ${points}`,
        }),
      );
    }
  });

  const wanted = start + (pointer ?? 1) * (end - start);
  const [shown, rates] = seconds.find(([second]) => second >= wanted - 0.5) ?? seconds[seconds.length - 1];
  if (pointer !== undefined) shapes.push(upright(shown, "plain"));
  shapes.push(
    shape("text", { x: LEFT, y: height - 4 }, timeOfDay(start * 1000)),
    shape("text", { x: width, y: height - 4, "text-anchor": "end" }, timeOfDay(shown * 1000)),
  );
  svg.replaceChildren(...shapes);
  const figure = (/** @type {Series} */ [label, colour, value]) =>
    element(
      "span",
      "",
      element("b", "", (timed ? duration : count)(value(rates))),
      " ",
      swatch(colour),
      label,
    );
  now.replaceChildren(...series.map(figure));
}

/**
 * A series' points, broken wherever a second has no figure.
 * @param {Series[2]} value
 */
function stretches(value) {
  /** @type {[number, number][][]} */
  const found = [];
  let last = -Infinity;
  for (const [second, rates] of seconds) {
    const figure = value(rates);
    if (figure === undefined) continue;
    if (second > last + 1) found.push([]);
    found[found.length - 1].push([second, figure]);
    last = second;
  }
  return found;
}
