// Signing in, and the polling that keeps the page current.

import {ApiError, callApi, getToken, readRoute, readSequence, setToken} from "./api.js";
import {refreshBackups} from "./backups.js";
import {describeLostMajority, renderCluster} from "./cluster.js";
import {createBadge, FieldError, findElement, formatTime} from "./dom.js";
import {readToken} from "./fields.js";
import {renderGenerations, renderRoute} from "./generations.js";
import {reportInterruption} from "./interruption.js";
import {registerSearchHandlers, updateGenerationChoices} from "./search.js";
import {refreshTraffic} from "./traffic.js";

/** @typedef {{name: string, refresh: () => Promise<void>, intervalMilliseconds: number, successTime?: number, error?: string}} Poll */

const SIGN_OUT_REASON_KEY = "genswitch-sign-out-reason";
const STALE_AFTER_MILLISECONDS = 3000;

/** @type {Poll[]} The route has its own, so that a rollback is possible even if the nodes are slow to report progress. */
const polls = [
  {name: "route", refresh: refreshRoute, intervalMilliseconds: 1000},
  {name: "generations", refresh: refreshGenerations, intervalMilliseconds: 1000},
  {name: "searches", refresh: refreshTraffic, intervalMilliseconds: 2000},
  {name: "cluster", refresh: refreshCluster, intervalMilliseconds: 2000},
  {name: "backups", refresh: refreshBackups, intervalMilliseconds: 2000},
];

/** @type {import("./api.js").Route | undefined} */
let route;
/** @type {import("./api.js").Generation[]} */
let generations = [];
/** @type {import("./cluster.js").ClusterStatus | undefined} */
let cluster;

/** @param {string} reason Shown after the reload, which also removes the documents from the page. */
function signOut(reason) {
  setToken(null);
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

/** @param {import("./api.js").Route} received */
function adoptRoute(received) {
  // A poll that began before a switch can end after it.
  if (route && received.epoch < route.epoch) return;
  route = received;
  renderRoute(route);
  updateGenerationChoices(generations, route);
}

/** @returns {Promise<void>} */
async function refreshRoute() {
  const earlierRoute = route;
  const received = await readRoute();
  // Unless a switch has overtaken this poll, a lower epoch is that of a restored cluster.
  if (route === earlierRoute) route = undefined;
  adoptRoute(received);
}

/** @returns {Promise<void>} */
async function refreshGenerations() {
  const received = await callApi("GET", ["generations"]);
  const sequence = await readSequence();
  generations = received.generations.map((/** @type {object} */ generation) => ({...generation, sequence}));
  renderGenerations(generations);
  if (route) adoptRoute(route);
}

/** @returns {Promise<void>} */
async function refreshCluster() {
  renderCluster(cluster = await callApi("GET", ["cluster"]));
}

/**
 * @param {Poll[]} stalePolls
 * @returns {string}
 */
function describeStalenessCause(stalePolls) {
  const isClusterCurrent = !stalePolls.some(({name}) => name === "cluster");
  return cluster && isClusterCurrent && describeLostMajority(cluster) ||
    stalePolls.find(({error}) => error)?.error || `Waiting for the router at ${location.host}.`;
}

/**
 * Marks the data of each poll that has failed or is overdue. It runs on a timer, since a paused router fails no request.
 * @param {number} startTime
 */
function renderStaleness(startTime) {
  const stalePolls = polls.filter(({error, successTime = startTime, intervalMilliseconds}) =>
    error || Date.now() - successTime > intervalMilliseconds + STALE_AFTER_MILLISECONDS);
  const staleNames = stalePolls.map(({name}) => name);
  for (const panel of document.querySelectorAll("[data-poll]")) panel.classList.toggle("stale", staleNames.includes(panel.getAttribute("data-poll") ?? ""));
  if (staleNames.includes("cluster")) findElement("#health").replaceChildren(createBadge("health unknown", ""));
  const ages = stalePolls.map(({name, successTime}) => `${name} ${successTime ? `as of ${formatTime(successTime)}` : "unknown"}`);
  const cause = describeStalenessCause(stalePolls);
  const [banner, text] = [findElement("#connection"), ages.length === 0 ? "" : `This page is not current: ${ages.join(", ")}. ${cause}`];
  // A screen reader announces each change of an alert.
  if (banner.textContent !== text) banner.textContent = text;
}

/**
 * Refreshes forever, one call at a time, and at once after this page has changed the cluster.
 * @param {Poll} poll
 * @returns {Promise<void>}
 */
async function pollForever(poll) {
  for (;;) {
    const listener = new AbortController();
    const change = new Promise((resolve) => document.addEventListener("cluster-change", resolve, {signal: listener.signal}));
    try {
      await poll.refresh();
      Object.assign(poll, {successTime: Date.now(), error: undefined});
    } catch (error) {
      poll.error = error instanceof Error ? error.message : String(error);
    }
    await Promise.race([change, new Promise((resolve) => setTimeout(resolve, poll.intervalMilliseconds))]);
    listener.abort();
  }
}

function startConsole() {
  findElement("#sign-in").hidden = true;
  findElement("main").hidden = false;
  Object.assign(findElement("#sign-out"), {hidden: false, onclick: () => signOut("")});
  registerSearchHandlers();
  reportInterruption();
  document.addEventListener("route-change", (/** @type {any} */ event) => adoptRoute(event.detail));
  document.addEventListener("token-refusal", (/** @type {any} */ event) =>
    signOut(`The last request was refused: ${event.detail}. Sign in with a valid admin token.`), {once: true});
  polls.forEach(pollForever);
  setInterval(renderStaleness, 250, Date.now());
}

/**
 * The cluster status needs no quorum, so signing in works during an outage.
 * @param {Event} event
 * @returns {Promise<void>}
 */
async function signIn(event) {
  event.preventDefault();
  const button = Object.assign(findElement("#sign-in button"), {disabled: true});
  try {
    setToken(readToken(findElement("#token")));
    await refreshCluster();
    findElement("#token").value = "";
    startConsole();
  } catch (error) {
    setToken(null);
    const isRefused = error instanceof ApiError && (error.status === 401 || error.status === 403);
    findElement("#sign-in-error").textContent = error instanceof FieldError ? ""
      : isRefused ? "That is not an admin token of this cluster." : /** @type {Error} */ (error).message;
  }
  button.disabled = false;
}

if (getToken() === null) {
  Object.assign(findElement("#sign-in"), {hidden: false, onsubmit: signIn});
  findElement("#sign-in-error").textContent = sessionStorage.getItem(SIGN_OUT_REASON_KEY);
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
  findElement("#token").focus();
} else {
  startConsole();
}
