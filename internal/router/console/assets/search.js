// One query, or the router's recent queries, on two generations.

import {ApiError, callApi, parseInputJson, RepeatedNameError} from "./api.js";
import {openSynonymsDialog} from "./dialogs.js";
import {clearOutput, createBadge, createElement, createErrorReport, createNote, createTable, createWrappingText, findElement, formatShare, runAction} from "./dom.js";
import {createFacetTables, readListOptions, showListOptions} from "./facets.js";
import {clearFieldErrors, readJsonObject, readText, rejectNamedField} from "./fields.js";

/**
 * @typedef {{org: string, user: string, query: string, syntax?: string, operator?: string, typos?: string, passages?: number,
 *   filter?: object, min_matching_words?: number} & import("./facets.js").ListOptions} Query
 * @typedef {{section?: string, text: string, start: number, end: number, score: number}} Passage
 * @typedef {{id: string, version: unknown, score: number, title: string, snippet: string, highlights: [number, number][], passages?: Passage[],
 *   snippet_section?: string, attributes?: Record<string, unknown>}} Hit
 * @typedef {{generation: string, stale: boolean, corrected_query?: string, total: number, total_is_estimate?: boolean, total_is_lower_bound?: boolean,
 *   hits: Hit[]} & import("./facets.js").Counts} Answer
 * @typedef {{term: string, tf: number, df: number, idf: number, score: number}} TermScore
 */

const QUERY_FIELDS = /** @type {const} */ (["org", "user", "query", "syntax", "operator", "typos", "filter"]);
const MAX_QUERY_FILE_BYTES = 16 << 20;
/** Beyond this many matches, the total is a lower bound and the facets are estimates. */
const MAX_COUNTED_MATCHES = 10_000;
/** Half of the last digit that is shown. */
const SCORE_TOLERANCE = 0.0005;

/** The forms of a timestamp that the API reads, as JSON. The fraction is captured without its final zeros. */
const TIMESTAMP_PATTERN = /^"(\d{4}-\d\d-\d\d)(?:[Tt ](\d\d:\d\d)(?::(\d\d)(?:\.(\d*?)0*)?)?(?:[Zz]| UTC| ?([+-]\d\d)(?::?(\d\d))?)?)?"$/;
const FIELD_BY_MEMBER = {
  org: "#org", user: "#user", query: "#query", filter: "#filter", sort: "#sort", group_by: "#group-by", facets: "#facets", range_facets: "#range-facets",
};

/** @type {Map<string, string>} The identity of each generation in the two lists, by its name, which can be used again. */
let offeredIds = new Map();
/** @type {Map<string, string[]>} The generations of what each output shows or waits for, by its selector. */
const shownNames = new Map();
/** @type {(string | undefined)[]} The generations that answer queries which name none. */
let routedNames = [];

function checkGenerationsAreKnown() {
  if (offeredIds.size === 0) throw new Error("The generations are unknown, because the control group has not answered since this page was loaded.");
}

/**
 * @param {string} selector The output that is to show their answers.
 * @returns {string[]} The names of the baseline and the candidate.
 */
function takeSelectedGenerations(selector) {
  const names = [findElement("#baseline").value, findElement("#candidate").value];
  shownNames.set(selector, names.filter(Boolean));
  return names;
}

/**
 * Offers the generations that answer queries. Unless two of them are selected, it selects the active one and its counterpart,
 * with the older as the baseline, so that a cutover does not swap them.
 * @param {import("./api.js").Generation[]} generations
 * @param {import("./api.js").Route} route
 */
export function updateGenerationChoices(generations, route) {
  routedNames = [route.active, route.rollout?.generation];
  const offered = generations.toSorted((left, right) => left.id - right.id).filter(({state}) => state === "ready" || state === "active");
  const earlierIds = offeredIds;
  offeredIds = new Map(offered.map(({name, id, snapshot_position: position}) => [name, [id, position].join()]));
  if (JSON.stringify([...offeredIds]) === JSON.stringify([...earlierIds])) return;
  /** @type {(name: string) => boolean} */
  const isGone = (name) => !offeredIds.has(name) || offeredIds.get(name) !== earlierIds.get(name);
  const [baseline, candidate, names] = [findElement("#baseline"), findElement("#candidate"), [...offeredIds.keys()]];
  let pair = [baseline.value, candidate.value];
  if (pair[0] === pair[1] || pair.some(isGone)) {
    const otherNames = names.filter((name) => name !== route.active);
    const otherName = route.rollout?.generation ?? (names.at(-1) === route.active ? route.rollback_target : undefined) ?? otherNames.at(-1);
    pair = names.filter((name) => name === route.active || name === otherName);
  }
  for (const select of [baseline, candidate]) select.replaceChildren(...names.map((name) => new Option(name, name)));
  [baseline.value, candidate.value] = [pair[0], pair.at(-1)];
  for (const [selector, shown] of shownNames) {
    const [output, goneName] = [findElement(selector), shown.find(isGone)];
    if (goneName === undefined || !output.hasChildNodes()) continue;
    shownNames.delete(selector);
    clearOutput(output);
    output.append(createNote(`These results were removed, because ${goneName} has been dropped or paused.`));
  }
}

function clearComparison() {
  findElement("#comparison").replaceChildren();
}

export function registerSearchHandlers() {
  findElement("#search").onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    showResults(readQueryForm);
  };
  findElement("#syntax").onchange = () => { findElement("#operator").value = findElement("#syntax").value === "plain" ? "or" : "and"; };
  findElement("#edit-synonyms").onclick = () => runAction(findElement("#edit-synonyms"), findElement("#synonyms-error"), async () => {
    clearFieldErrors(findElement("#search"));
    if (!findElement("#org").reportValidity()) return [];
    await openSynonymsDialog(readText(findElement("#org"), "organization")).catch((error) => rejectNamedField(error, FIELD_BY_MEMBER));
    return [];
  });
  findElement("#baseline").onchange = findElement("#candidate").onchange = clearComparison;
  findElement("#compare").onclick = () => runAction(findElement("#compare"), findElement("#comparison"), compareRecentQueries);
  const fileInput = findElement("#query-file");
  findElement("#compare-file").onclick = () => fileInput.click();
  fileInput.onchange = () => {
    const [file] = fileInput.files;
    fileInput.value = ""; // Choosing the same file again is then a change.
    runAction(findElement("#compare-file"), findElement("#comparison"), () => compareQueryFile(file));
  };
}

/** @returns {Query} */
function readQueryForm() {
  const [org, user, query, syntax, operator, typos, filter] = QUERY_FIELDS.map((field) => findElement(`#${field}`));
  return {
    org: readText(org, "organization"), user: readText(user, "user"), query: query.value.trim(), syntax: syntax.value, operator: operator.value,
    typos: typos.value, passages: Number(findElement("#passages").value),
    filter: filter.value.trim() ? readJsonObject(filter, "filter") : undefined, ...readListOptions(),
  };
}

/**
 * @param {() => Query} getQuery Its error is shown in place of the results.
 * @returns {Promise<void>}
 */
function showResults(getQuery) {
  return runAction(findElement("#search button"), findElement("#results"), async () => {
    checkGenerationsAreKnown();
    findElement("#synonyms-error").replaceChildren();
    const [names, query] = [takeSelectedGenerations("#results"), getQuery()];
    const {org, user, query: text, syntax, operator, typos, passages, filter, sort, group_by, facets, range_facets, min_matching_words} = query;
    const body = {user, query: text, syntax, operator, typos, passages, filter, sort, group_by, facets, range_facets, min_matching_words,
      total_limit: MAX_COUNTED_MATCHES, facet_sample: MAX_COUNTED_MATCHES};
    const attributes = group_by ? [group_by] : undefined;
    const outcomes = await Promise.allSettled(names.map((generation) => callApi("POST", ["orgs", org, "search"], {...body, attributes, generation})));
    const errors = outcomes.flatMap((outcome) => outcome.status === "rejected" ? [outcome.reason] : []);
    if (errors.length === 2 && errors[0].message === errors[1].message) rejectNamedField(errors[0], FIELD_BY_MEMBER);
    const baseline = outcomes[0].status === "fulfilled" ? outcomes[0].value : undefined;
    const candidate = outcomes[1].status === "fulfilled" ? outcomes[1].value : undefined;
    return outcomes.map((outcome, side) => outcome.status === "rejected"
      ? createErrorReport(outcome.reason)
      : createHitList(query, outcome.value, side === 0 ? candidate : baseline));
  });
}

/**
 * @param {Query} query
 * @param {Answer} answer
 * @param {Answer} [otherAnswer]
 * @returns {HTMLElement}
 */
function createHitList(query, answer, otherAnswer) {
  const {generation, stale, total, hits} = answer;
  const count = total > hits.length ? `Top ${hits.length} of ${answer.total_is_lower_bound ? "over " : answer.total_is_estimate ? "about " : ""}${total.toLocaleString("en")}` : `${total} ${total === 1 ? "hit" : "hits"}`;
  const notes = [count, answer.facets_are_estimates && "facets are estimates", answer.corrected_query && `corrected to ${answer.corrected_query}`,
    query.filter && `filter ${JSON.stringify(query.filter)}`, query.sort && `sorted by ${query.sort.attribute}`,
    query.group_by && `grouped by ${query.group_by}`, query.min_matching_words && `min_matching_words ${query.min_matching_words}`, stale && "stale"];
  const heading = createElement("div", {className: "heading"}, createElement("h3", {}, generation), createNote(notes.filter(Boolean).join(" · ")));
  return createElement("div", {className: "hits"}, heading, ...createFacetTables(answer), ...hits.map((hit, rank) => {
    const explanation = createElement("div", {className: "explanation"});
    const score = createToggle(hit.score.toFixed(3), "Explain this score", explanation, () => explainHit(query, generation, hit));
    const similarHits = createElement("div", {className: "similar"});
    // The API lists similar documents only from the generation that answers the organization.
    const similar = routedNames.includes(generation) ? createToggle("similar", "List similar documents", similarHits, () => listSimilarHits(query, generation, hit)) : "";
    const title = createElement("strong", {title: hit.id}, `${rank + 1}. `, createElement("bdi", {}, hit.title || hit.id));
    return createElement("div", {className: "hit"},
      createElement("div", {className: "heading"}, title, describeOtherRank(hit, rank, query.group_by, otherAnswer), score, similar),
      hit.snippet_section ? createNote(`In section ${hit.snippet_section}`) : "", createSnippet(hit), ...(hit.passages ?? []).map(createPassage), explanation, similarHits);
  }));
}

/**
 * @param {string} text
 * @param {string} title
 * @param {HTMLElement} output
 * @param {() => Promise<(Node | string)[]>} action
 * @returns {HTMLElement} A button that shows the result of action in output, or hides it.
 */
function createToggle(text, title, output, action) {
  const button = createElement("button", {className: "link", title}, text);
  button.onclick = () => output.hasChildNodes() ? output.replaceChildren() : runAction(button, output, action);
  return button;
}

/**
 * @param {string | undefined} name It is undefined for the body.
 * @returns {string}
 */
function formatSectionSuffix(name) {
  return name ? ` of section ${name}` : "";
}

/**
 * @param {Passage} passage
 * @returns {HTMLElement}
 */
function createPassage({section, text, start, end, score}) {
  return createElement("div", {className: "passage"}, createNote(`Bytes ${start} to ${end}${formatSectionSuffix(section)} · ${score.toFixed(3)}`), createElement("p", {dir: "auto"}, text));
}

/**
 * @param {Query} query
 * @param {string} expectedGeneration
 * @param {Hit} hit
 * @returns {Promise<Node[]>}
 */
async function listSimilarHits({org, user, filter}, expectedGeneration, hit) {
  /** @type {Answer} */
  const {generation, hits} = await callApi("POST", ["orgs", org, "documents", hit.id, "similar"], {user, filter, snippets: false});
  if (generation !== expectedGeneration) return [createNote(`Only ${generation}, which answers this organization, lists similar documents.`)];
  return [hits.length === 0 ? createNote(`No similar document in ${generation}.`) : createTable([createWrappingText(`Similar in ${generation}`), "Title", "Score"],
    hits.map(({id, title, score}) => [createWrappingText(id), createWrappingText(title), score.toFixed(3)]))];
}

/**
 * @param {Hit} hit
 * @param {string} [groupBy]
 * @returns {string} A text that is equal for the hits of one group, whichever way they write its number or its timestamp.
 */
function getGroupKey({id, attributes = {}}, groupBy) {
  const values = (groupBy && Object.hasOwn(attributes, groupBy) ? [attributes[groupBy]].flat() : []).filter((value) => value !== null);
  return values.length === 0 ? `id ${id}` : `values ${values.map((value) => {
    const text = JSON.stringify(value);
    if (typeof value === "object" && /[.e]/i.test(text)) return Number(text);
    const [, date, minute = "00:00", second = "00", fraction = "", hours = "+00", minutes = "00"] = TIMESTAMP_PATTERN.exec(text) ?? [];
    const time = date ? Date.parse(`${date}T${minute}:${second}${hours}:${minutes}`) : NaN;
    return Number.isNaN(time) ? text : `time ${time} ${fraction}`;
  })}`;
}

/**
 * @param {Hit} hit
 * @param {number} rank
 * @param {string | undefined} groupBy
 * @param {Answer} [otherAnswer]
 * @returns {HTMLElement | string}
 */
function describeOtherRank(hit, rank, groupBy, otherAnswer) {
  if (!otherAnswer) return "";
  const {generation, total, hits} = otherAnswer;
  const otherRank = hits.findIndex((other) => getGroupKey(other, groupBy) === getGroupKey(hit, groupBy));
  if (otherRank >= 0) return otherRank === rank ? "" : createBadge(`#${otherRank + 1} in ${generation}`, "");
  return createBadge(total > hits.length ? `not in ${generation}'s top ${hits.length}` : "only here", "warning");
}

/**
 * @param {Hit} hit Its highlights are offsets in UTF-8.
 * @returns {HTMLElement}
 */
function createSnippet({snippet, highlights}) {
  const [bytes, decoder] = [new TextEncoder().encode(snippet), new TextDecoder()];
  const element = createElement("p", {className: "snippet muted", dir: "auto"});
  let offset = 0;
  for (const [start, end] of highlights) {
    element.append(decoder.decode(bytes.subarray(offset, start)), createElement("mark", {}, decoder.decode(bytes.subarray(start, end))));
    offset = end;
  }
  element.append(decoder.decode(bytes.subarray(offset)));
  return element;
}

/**
 * @param {Query} query
 * @param {string} generation
 * @param {Hit} hit
 * @returns {Promise<(Node | string)[]>}
 */
async function explainHit({org, user, query, syntax, operator, typos}, generation, hit) {
  const explanation = await callApi("POST", ["orgs", org, "documents", hit.id, "explain"], {user, query, syntax, operator, typos, generation});
  /** @type {(label: string, field: {length: number, terms: TermScore[]}) => (string | number)[][]} */
  const listRows = (label, {length, terms}) => terms.filter(({tf}) => tf > 0)
    .map(({term, tf, df, idf, score}) => [createWrappingText(term), label, length, tf, ...df > 0 ? [df, idf.toFixed(3)] : ["–", "–"], score.toFixed(3)]);
  const cause = JSON.stringify(explanation.version) !== JSON.stringify(hit.version) ? "The document has"
    : Math.abs(explanation.score - hit.score) >= SCORE_TOLERANCE ? "The term statistics have" : "";
  const notice = cause && createElement("p", {className: "error"},
    `${cause} changed since the search. This explains the current score, ${explanation.score.toFixed(3)}.`);
  return [notice, createTable(["Term", "Field", "Tokens", "tf", "df", "idf", "Score"], [
    ...listRows(`title × ${explanation.title.boost}`, explanation.title),
    ...listRows(`chunk ${explanation.chunk_index + 1} of ${explanation.chunk_count}${explanation.chunk_section ? `, in section ${explanation.chunk_section}` : ""}`, explanation.chunk),
    ...(explanation.fields ?? []).map((/** @type {{field: string, terms: string[], boost: number, score: number}} */ {field, terms, boost, score}) =>
      [createWrappingText(terms.join(" ")), createWrappingText(`${field} × ${boost}`), "–", "–", "–", "–", score.toFixed(3)]),
  ]), explanation.factor < 1 ? createNote(`The scorer's boosts multiply the sum by ${explanation.factor.toFixed(3)}.`) : "",
  explanation.matches_id ? createNote("The query is this document's ID, which ranks it first.") : ""];
}

/**
 * @param {Query} query
 * @returns {HTMLElement} A button that runs query on both generations.
 */
function createQueryLink(query) {
  const onclick = () => {
    const values = {syntax: "operators", typos: "off", operator: query.syntax === "plain" ? "or" : "and", ...query, filter: JSON.stringify(query.filter) ?? ""};
    // An input element deletes line breaks, which would join words.
    for (const field of QUERY_FIELDS) findElement(`#${field}`).value = values[field].replace(/[\r\n]+/g, " ");
    showListOptions(query);
    clearFieldErrors(findElement("#search"));
    showResults(() => query);
  };
  return createElement("button", {className: "link wrapping", dir: "auto", onclick}, query.query.replace(/^(.{80}).+/su, "$1…"));
}

/** @returns {Promise<Node[]>} */
async function compareRecentQueries() {
  const names = takeSelectedGenerations("#comparison");
  const {queries} = await callApi("GET", ["queries", "recent"]);
  if (queries.length === 0) return [createNote("This router has answered no query in the last hour. Use the search box, or a file of queries.")];
  return compareQueries(names, queries);
}

/**
 * @param {File} file
 * @returns {Promise<Node[]>}
 */
async function compareQueryFile(file) {
  const names = takeSelectedGenerations("#comparison");
  if (file.size > MAX_QUERY_FILE_BYTES) throw new Error(`${file.name} exceeds the limit of ${MAX_QUERY_FILE_BYTES >> 20} MiB.`);
  const lines = (await file.text()).split(/\r\n?|\n/).map((text, index) => ({text, label: `Line ${index + 1} of ${file.name}`})).filter(({text}) => text.trim());
  const queries = lines.map(({text, label}) => {
    try {
      return parseInputJson(text);
    } catch (error) {
      throw new Error(error instanceof RepeatedNameError ? `${label}: ${error.message}`
        : `${label} is not JSON in UTF-8. The command "generation compare" also reads text and TREC qrels.`);
    }
  });
  return compareQueries(names, queries).catch((error) => {
    // The API names a query as queries[3] or queries.3.
    const match = error instanceof ApiError && /\bqueries[[.](\d+)(?:\]: |[. ])?/.exec(error.message);
    throw match && lines[Number(match[1])] ? new Error(`${lines[Number(match[1])].label}: ${error.message.replace(match[0], "")}`) : error;
  });
}

/**
 * @param {string[]} names The baseline and the candidate.
 * @param {Query[]} queries
 * @returns {Promise<Node[]>}
 */
async function compareQueries([baseline, candidate], queries) {
  checkGenerationsAreKnown();
  const report = await callApi("POST", ["compare"], {baseline, candidate, queries});
  /** @type {(field: string) => string} */
  const formatChange = (field) => [report.baseline, report.candidate].map((side) => Number(side[field].toFixed(1))).join(" → ");
  /** @type {(pair: any, field: string) => string} */
  const formatMeasures = (pair, field) => [pair.baseline, pair.candidate].map((side) => side[field].toFixed(3)).join("\u00a0→\u00a0");
  const {relevance} = report;
  const figures = [
    [report.query_count, `queries, ${report.skipped_count} skipped`],
    [report.overlap_at_10 === null ? "–" : formatShare(report.overlap_at_10), "overlap at 10"],
    [formatChange("empty_count"), `empty, ${report.newly_empty_count} newly`],
    [report.top_hit_changed_count, "top hits changed"],
    [formatChange("p50_ms"), "ms at p50"],
    [formatChange("p99_ms"), "ms at p99"],
    ...relevance ? [[formatMeasures(relevance, "ndcg_at_10"), "nDCG at 10"], [formatMeasures(relevance, "recall_at_10"), "recall at 10"]] : [],
  ].map(([value, label]) => createElement("div", {}, createElement("strong", {}, String(value)), createNote(label)));
  const tables = report.changed_queries.length === 0 ? [] : [
    createTable(["Most changed queries", "Organization", "Hits", "Overlap"], report.changed_queries.map((/** @type {any} */ change) =>
      [createQueryLink(change), createWrappingText(change.org), `${change.baseline_ids.length}\u00a0→\u00a0${change.candidate_ids.length}`, formatShare(change.overlap)])),
    createTable(["Most changed organizations", "Queries", "Newly empty", "Overlap"], report.changed_orgs.map((/** @type {any} */ org) =>
      [createWrappingText(org.org), org.query_count, org.newly_empty_count, formatShare(org.overlap)])),
  ];
  if (relevance?.losses.length > 0) {
    tables.push(createTable(["Queries that lost most", "Organization", "nDCG"], relevance.losses.map((/** @type {any} */ loss) =>
      [createQueryLink(loss.query), createWrappingText(loss.query.org), formatMeasures(loss, "ndcg_at_10")])));
  }
  return [
    createElement("h3", {}, `${baseline} → ${candidate}`),
    createElement("div", {className: "figures"}, ...figures),
    createElement("div", {className: "columns"}, ...tables.map((table) => createElement("div", {}, table))),
  ];
}
