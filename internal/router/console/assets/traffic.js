// The searches that each generation has answered under the current route.

import {callApi} from "./api.js";
import {createNote, createTable, createWrappingText, findElement, formatTime} from "./dom.js";

/** @typedef {{generation: string, search_count: number, stale_count: number, empty_count: number, p50_ms: number, p99_ms: number}} GenerationTraffic */

/** @returns {Promise<void>} */
export async function refreshTraffic() {
  /** @type {{epoch: number, since: string, generations: GenerationTraffic[]}} */
  const {epoch, since, generations} = await callApi("GET", ["queries", "summary"]);
  findElement("#traffic-summary").textContent = `on this router at epoch ${epoch}, since ${formatTime(Date.parse(since))}`;
  findElement("#traffic").replaceChildren(generations.length === 0 ? createNote("No search yet.")
    : createTable(["Generation", "Searches", "Empty", "Stale", "p50", "p99"], generations.map((row) => [
      createWrappingText(row.generation), row.search_count, ...[row.empty_count, row.stale_count].map((count) => `${(100 * count / row.search_count).toFixed(1)}%`),
      `${row.p50_ms.toFixed(1)}\u00a0ms`, `${row.p99_ms.toFixed(1)}\u00a0ms`,
    ])));
}
