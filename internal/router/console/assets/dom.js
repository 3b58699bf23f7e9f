// Builders of elements. Strings always become text nodes.

import {ApiError} from "./api.js";

/** @typedef {Node | string} Content */

/** Invalid input whose message is already beside its field. */
export class FieldError extends Error {}

/** @type {WeakMap<HTMLElement, Promise<Content[]>>} The result that each output element is to show. */
const latestResults = new WeakMap();

/**
 * @param {string} selector
 * @param {ParentNode} [parent]
 * @returns {any} The first match, which must exist.
 */
export function findElement(selector, parent = document) {
  return parent.querySelector(selector);
}

/**
 * @param {string} tag
 * @param {Record<string, unknown>} properties
 * @param {...Content} children
 * @returns {any}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {"" | "good" | "warning" | "bad" | "accent"} tone
 * @returns {HTMLElement}
 */
export function createBadge(text, tone) {
  return createElement("span", {className: `badge ${tone}`}, text);
}

/**
 * @param {string} text
 * @returns {HTMLElement}
 */
export function createNote(text) {
  return createElement("p", {className: "muted"}, text);
}

/**
 * @param {string} text Of any length. Other words in a table do not wrap, so that numbers stay whole.
 * @returns {HTMLElement}
 */
export function createWrappingText(text) {
  return createElement("span", {className: "wrapping"}, text);
}

/**
 * @param {Content[]} headings
 * @param {(Content | number)[][]} rows
 * @returns {HTMLTableElement}
 */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: (Content | number)[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, typeof cell === "number" ? cell.toLocaleString("en") : cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/**
 * @param {import("./api.js").Check[]} checks
 * @returns {HTMLTableElement}
 */
export function createCheckTable(checks) {
  const table = createTable(["Check", "Result", "Measured", "Threshold"], checks.map((check) => [
    check.name,
    check.passed ? createBadge("passed", "good") : createBadge("failed", "bad"),
    check.measured === null ? "–" : `${check.measured} ${check.unit}`,
    `${check.threshold > 0 ? "under " : ""}${check.threshold} ${check.unit}`,
  ]));
  [...table.rows].slice(1).forEach((row, index) =>
    row.after(createElement("tr", {className: "detail"}, createElement("td", {colSpan: 4}, createNote(checks[index].detail)))));
  return table;
}

/**
 * @param {unknown} error
 * @returns {HTMLElement} The message, and the checks if the gate refused.
 */
export function createErrorReport(error) {
  const report = createElement("div", {}, createElement("p", {className: "error"}, error instanceof Error ? error.message : String(error)));
  if (error instanceof ApiError && error.checks.length > 0) report.append(createCheckTable(error.checks));
  return report;
}

/**
 * Disables button while action runs, and shows its result or its error in output, unless a later action or clearOutput has taken output over.
 * @param {HTMLButtonElement} button
 * @param {HTMLElement} output
 * @param {() => Promise<Content[]>} action
 * @returns {Promise<void>}
 */
export async function runAction(button, output, action) {
  button.disabled = true;
  output.replaceChildren(createNote("Working…"));
  const result = action().catch((error) => error instanceof FieldError ? [] : [createErrorReport(error)]);
  latestResults.set(output, result);
  const content = await result;
  if (latestResults.get(output) === result) output.replaceChildren(...content);
  button.disabled = false;
}

/** @param {HTMLElement} output The result of its running action is discarded too. */
export function clearOutput(output) {
  latestResults.delete(output);
  output.replaceChildren();
}

/**
 * @param {number} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/**
 * @param {number} share From 0 to 1.
 * @returns {string}
 */
export function formatShare(share) {
  return `${Math.floor(100 * share + 1e-9)}%`;
}

/**
 * @param {number} milliseconds Since the Unix epoch.
 * @returns {string}
 */
export function formatTime(milliseconds) {
  return new Date(milliseconds).toLocaleTimeString();
}
