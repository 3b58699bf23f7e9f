// Calls of the HTTP API, and the types of its responses. openapi.json describes them in full.

/**
 * @typedef {{sequence: bigint}} View The page adds sequence, which counts at least the changes that the response shows.
 * @typedef {{generation: string, percent: number, orgs: string[]}} Rollout
 * @typedef {{active: string, previous: ?string, epoch: number, pending_partitions: number[], rollout?: Rollout, pins?: {generation: string, orgs: string[]}[],
 *   rollback_target?: string, rolled_back?: boolean, rollback_target_rejected?: boolean} & View} Route
 * @typedef {{name: string, passed: boolean, detail: string, measured: ?number, threshold: number, unit: string}} Check
 * @typedef {{documents_done: number, documents_total: number, bytes_done: number, bytes_total: number, bytes_shared?: number, eta_seconds: ?number}} Progress
 * @typedef {{analyzer: {tokenizer: string, filters: string[]}, chunker: {type: string, size?: number}, scorer: {type: string}, overrides?: object[]}} Scheme
 * @typedef {{id: number, name: string, scheme: Scheme, state: string, paused: boolean, snapshot_position: string, lag_seconds: number,
 *   progress: Progress, disk_bytes: number, late_replicas?: {address: string, partitions: number[]}[]} & View} Generation
 */

const TOKEN_KEY = "genswitch-token";
const READ_TIMEOUT_MILLISECONDS = 12_000;
const PROBE_INTERVAL_MILLISECONDS = 2000;
const PROBE_TIMEOUT_MILLISECONDS = 5000;

/** @type {Record<string, string>} The cause and the next step, for codes whose detail names parameters that the operator never typed. */
const MESSAGE_BY_CODE = {
  epoch_conflict: "Someone else has changed the route or this generation in the meantime, so nothing was changed. Close any dialog, and review them first.",
  generation_gone: "That generation has been dropped, and its name now belongs to a newer one, which is unchanged. Close any dialog, and review it.",
};

/** An error response, or with the status 0, no response. */
export class ApiError extends Error {
  /** @param {{status: number, code?: string, detail: string, checks?: Check[]}} problem */
  constructor(problem) {
    super(MESSAGE_BY_CODE[problem.code ?? ""] ?? problem.detail);
    this.status = problem.status;
    this.checks = problem.checks ?? [];
  }
}

export class RepeatedNameError extends SyntaxError {}

/**
 * @param {string} text
 * @returns {any} A number that a double would round, as in a filter, keeps its digits for JSON.stringify.
 */
export function parseJson(text) {
  return JSON.parse(text, (_, value, {source = String(value)} = {}) =>
    typeof value === "number" && source !== String(value) && source !== "-0" ? JSON.rawJSON(source) : value);
}

/**
 * @param {string} text
 * @returns {any} The result of parseJson. Like the API, it refuses a repeated name, of which JSON.parse keeps only the last.
 */
export function parseInputJson(text) {
  const value = parseJson(text);
  /** @type {Set<string>[]} The names of each open object. */
  const nameSets = [];
  for (const [token, string, colon] of text.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g)) {
    if (token === "{") nameSets.push(new Set());
    else if (token === "}") nameSets.pop();
    else if (colon) {
      const [names, name] = [nameSets[nameSets.length - 1], JSON.parse(string)];
      if (names.has(name)) throw new RepeatedNameError(`the name ${string} is repeated in one object`);
      names.add(name);
    }
  }
  return value;
}

/** @returns {string} */
export function generateRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @returns {?string} */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {?string} token null forgets the token. */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Aborts request once the router fails a probe. A timeout alone cannot tell a paused router from a long gate.
 * @param {AbortController} request
 * @returns {Promise<void>}
 */
async function abortIfUnresponsive(request) {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, PROBE_INTERVAL_MILLISECONDS));
    if (request.signal.aborted) return;
    await fetch("../healthz", {cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLISECONDS)}).catch(() => request.abort());
  }
}

/**
 * @param {string} method
 * @param {string[]} segments The path after /v1, without percent-encoding.
 * @param {object} [body]
 * @param {{parameters?: Record<string, string>, signal?: AbortSignal, onResponse?: (response: Response) => void, sequence?: bigint,
 *   requestId?: string}} [options]
 *   A change needs sequence. It then takes effect at most once for each requestId, and not after a conflicting change that followed sequence.
 * @returns {Promise<any>} The JSON of the response, or null if it has none.
 */
export async function callApi(method, segments, body, {parameters, signal, onResponse, sequence, requestId} = {}) {
  // A browser resolves these segments, even percent-encoded, so the request would reach another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new Error('A browser cannot address the identifiers "." and "..". Use the command line.');
  }
  const request = new AbortController();
  const signals = [request.signal, ...signal ? [signal] : []];
  if (method === "GET") signals.push(AbortSignal.timeout(READ_TIMEOUT_MILLISECONDS));
  else abortIfUnresponsive(request);
  let problem;
  try {
    const headers = new Headers({Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json"});
    if (sequence !== undefined) {
      headers.set("Genswitch-Sequence", `${sequence}`);
      headers.set("Genswitch-Request-Id", requestId ?? generateRequestId());
    }
    const response = await fetch(`../v1/${segments.map(encodeURIComponent).join("/")}${parameters ? `?${new URLSearchParams(parameters)}` : ""}`, {
      method,
      headers,
      body: JSON.stringify(body),
      signal: AbortSignal.any(signals),
    });
    onResponse?.(response);
    if (response.ok) return response.status === 204 ? null : parseJson(await response.text());
    // A proxy's error is not JSON.
    problem = await response.json().catch(() => ({status: response.status, detail: `HTTP status ${response.status}`}));
  } catch {
    const detail = signal?.aborted ? "You stopped waiting for the response."
      : `The router at ${location.host} has not answered. Check it, or use the console of another router.`;
    problem = {status: 0, detail};
  } finally {
    request.abort();
  }
  if (problem.status === 401) document.dispatchEvent(new CustomEvent("token-refusal", {detail: problem.detail}));
  throw new ApiError(problem);
}

/** @returns {Promise<Route>} */
export async function readRoute() {
  let sequence = 0n;
  const route = await callApi("GET", ["route"], undefined, {onResponse: ({headers}) => { sequence = BigInt(headers.get("Genswitch-Sequence") ?? 0); }});
  return {...route, sequence};
}

/** @returns {Promise<bigint>} The sequence for a response that has just arrived. After a failure it is 0, with which every conflicting change counts. */
export function readSequence() {
  return readRoute().then(({sequence}) => sequence, () => 0n);
}

/**
 * @param {Generation} generation
 * @param {Route} route
 * @returns {bigint} The sequence for a change that is based on both. With the lesser, a change that only one shows yet would be a conflict.
 */
export function getViewSequence(generation, route) {
  return generation.sequence > route.sequence ? generation.sequence : route.sequence;
}
