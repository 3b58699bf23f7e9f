// Calls of the HTTP API, and the types of its responses. openapi.json describes them in full.

/**
 * @typedef {{generation: string, percent: number, orgs: string[]}} Rollout
 * @typedef {{active: string, previous: ?string, epoch: number, pending_partitions: number[], rollout?: Rollout,
 *   rollback_target?: string}} Route
 * @typedef {{name: string, passed: boolean, detail: string, measured: ?number, threshold: number, unit: string}} Check
 * @typedef {{documents_done: number, documents_total: number, bytes_done: number, bytes_total: number, eta_seconds: ?number}} Progress
 * @typedef {{analyzer: {tokenizer: string, filters: string[]}, chunker: {type: string, size?: number}, scorer: {type: string}}} Scheme
 * @typedef {{name: string, scheme: Scheme, state: string, paused: boolean, snapshot_position: string, lag_seconds: number,
 *   progress: Progress, disk_bytes: number}} Generation
 */

const TOKEN_KEY = "genswitch-token";
const READ_TIMEOUT_MILLISECONDS = 12_000;

/** An error response. */
export class ApiError extends Error {
  /** @param {{status: number, detail: string, checks?: Check[]}} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.checks = problem.checks ?? [];
  }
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
 * @param {string} method
 * @param {string[]} segments The path after /v1, without percent-encoding.
 * @param {object} [body]
 * @param {string} [queryString]
 * @returns {Promise<any>} The JSON of the response, or null if it has none.
 */
export async function callApi(method, segments, body, queryString = "") {
  // A browser resolves these segments, even percent-encoded, so the request would reach another resource.
  if (segments.some((segment) => segment === "." || segment === "..")) {
    throw new Error('A browser cannot address the identifiers "." and "..". Use the command line.');
  }
  const response = await fetch(`../v1/${segments.map(encodeURIComponent).join("/")}${queryString}`, {
    method,
    headers: {Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json"},
    body: JSON.stringify(body),
    signal: method === "GET" ? AbortSignal.timeout(READ_TIMEOUT_MILLISECONDS) : null,
  });
  if (response.ok) return response.status === 204 ? null : response.json();
  // A proxy's error is not JSON.
  throw new ApiError(await response.json().catch(() => ({status: response.status, detail: `HTTP status ${response.status}`})));
}
