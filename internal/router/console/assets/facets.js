// The fields of the search form that sort, group and count the matches, and the tables of those counts.

import {createElement, createNote, createTable, createWrappingText, findElement} from "./dom.js";
import {readJsonObject} from "./fields.js";

/**
 * @typedef {{sort?: {attribute: string, order?: string}, group_by?: string, facets?: string[], range_facets?: object}} ListOptions
 * @typedef {{distinct_count: number, values: {value: unknown, count: number}[]}} Facet
 * @typedef {{range: Record<string, unknown>, count: number}} RangeCount
 * @typedef {{facets?: Record<string, Facet>, range_facets?: Record<string, RangeCount[]>, facets_are_estimates?: boolean}} Counts
 */

/** @type {Record<string, string>} */
const BOUND_SYMBOLS = {gt: ">", gte: "≥", lt: "<", lte: "≤"};

/** @returns {ListOptions} */
export function readListOptions() {
  const [sort, order, groupBy, facets] = ["#sort", "#order", "#group-by", "#facets"].map((selector) => findElement(selector).value.trim());
  const rangeFacets = findElement("#range-facets");
  return {
    sort: sort ? {attribute: sort, order} : undefined,
    group_by: groupBy || undefined,
    facets: facets.split(",").map((/** @type {string} */ name) => name.trim()).filter(Boolean),
    range_facets: rangeFacets.value.trim() ? readJsonObject(rangeFacets, "value of range facets") : undefined,
  };
}

/** @param {ListOptions} options Those of a compared query. */
export function showListOptions({sort, group_by: groupBy = "", facets = [], range_facets: rangeFacets}) {
  findElement("#group-by").value = groupBy;
  findElement("#facets").value = facets.join(", ");
  findElement("#range-facets").value = JSON.stringify(rangeFacets) ?? "";
  findElement("#sort").value = sort?.attribute ?? "";
  findElement("#order").value = sort?.order ?? "asc";
}

/**
 * @param {unknown} value
 * @returns {string}
 */
function formatValue(value) {
  return typeof value === "string" && value !== "" ? value : JSON.stringify(value);
}

/**
 * @param {Counts} counts
 * @returns {HTMLElement[]}
 */
export function createFacetTables({facets = {}, range_facets: rangeFacets = {}}) {
  /** @type {(name: string, rows: [string, number][], note?: string) => HTMLElement} */
  const createFacet = (name, rows, note) => createElement("div", {className: "facet"},
    createTable([createWrappingText(name), "Matches"], rows.map(([label, count]) => [createWrappingText(label), count])), note ? createNote(note) : "");
  /** @type {(range: Record<string, unknown>) => string} */
  const formatRange = (range) => Object.entries(range).map(([operator, bound]) => `${BOUND_SYMBOLS[operator]} ${formatValue(bound)}`).join(", ");
  return [
    ...Object.entries(facets).map(([name, {distinct_count: distinctCount, values}]) => createFacet(name,
      values.map(({value, count}) => [formatValue(value), count]), distinctCount > values.length ? `${values.length} of ${distinctCount} values` : "")),
    ...Object.entries(rangeFacets).map(([name, counts]) => createFacet(name, counts.map(({range, count}) => [formatRange(range), count]))),
  ];
}
