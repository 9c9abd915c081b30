// Where requests' time goes: the phases of the typical one and of the slowest, and the nodes that the slowest waited on.

import { bar, byId, duration, fillTable, plural, row, swatch } from "./dom.js";
import { colourOf } from "./nodes.js";

/** @import { Feed } from "./feed.js" */
/** @import { Column } from "./dom.js" */

/** @param {Band} band */
const total = (band) => Object.values(band.phases_ms).reduce((sum, ms) => sum + ms, 0);

/** @param {Feed<Phases>} feed */
export function showPhases(feed) {
  const kind = /** @type {"writes" | "reads"} */ (/** @type {HTMLSelectElement} */ (byId("phase-kind")).value);
  const [breakdown, meanings] = [feed.current?.[kind], new Map(feed.current?.phases)];
  const ifEmpty = feed.ifEmpty(`No ${kind} lately.`);
  byId("phase-summary").textContent = breakdown ? `from ${plural(breakdown.traces, "trace")} in ${feed.current?.seconds} s` : "";

  /** @type {(heading: string, band: Band | undefined) => Column<string>} */
  const times = (heading, band) => [
    band && total(band) > 0 ? `${heading}: ${duration(total(band))}` : heading,
    "number",
    (phase) => (band ? [duration(band.phases_ms[phase]), bar(band.phases_ms[phase] / total(band))] : []),
  ];
  /** @type {Column<string>[]} */
  const columns = [["Phase", "fill", (phase) => meanings.get(phase) ?? phase], times("Typical", breakdown?.typical), times("Slowest 1%", breakdown?.slowest)];
  const met = [...meanings.keys()].filter((phase) => [breakdown?.typical, breakdown?.slowest].some((band) => (band?.phases_ms[phase] ?? 0) >= 0.05));
  fillTable("phases", columns, met.map((phase) => row(columns, phase)), ifEmpty);

  /** @type {Column<Culprit>[]} */
  const blame = [
    ["Node", "", ({ node }) => [swatch(colourOf(node)), node]],
    ["Most of it", "fill", ({ phase }) => meanings.get(phase) ?? phase],
    ["Share", "number", ({ node, share }) => [`${Math.round(share * 100)}%`, bar(share, colourOf(node))]],
  ];
  fillTable("culprits", blame, (breakdown?.culprits ?? []).map((culprit) => row(blame, culprit)), ifEmpty);
}
