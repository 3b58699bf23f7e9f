// Signing in, and the polling that keeps the page current.

import {ApiError, callApi, getToken, setToken} from "./api.js";
import {renderCluster} from "./cluster.js";
import {findElement} from "./dom.js";
import {renderGenerations, renderRoute} from "./generations.js";
import {registerSearchHandlers, updateGenerationChoices} from "./search.js";

const GENERATION_POLL_MILLISECONDS = 1000;
const CLUSTER_POLL_MILLISECONDS = 3000;

/** @type {Map<() => Promise<void>, string>} The latest error of each poll that is failing. */
const pollErrors = new Map();

// Reloading also removes the documents that the page shows.
function signOut() {
  setToken(null);
  location.reload();
}

/** @returns {Promise<void>} */
async function refreshGenerations() {
  // The route comes first, so that rollback is on offer even if the nodes are slow to report progress.
  const route = await callApi("GET", ["route"]);
  renderRoute(route);
  const {generations} = await callApi("GET", ["generations"]);
  renderGenerations(generations, route);
  updateGenerationChoices(generations, route);
}

/** @returns {Promise<void>} */
async function refreshCluster() {
  renderCluster(await callApi("GET", ["cluster"]));
}

/**
 * Calls refresh forever, one call at a time, and at once after this page has changed the cluster.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMilliseconds
 * @returns {Promise<void>}
 */
async function pollForever(refresh, intervalMilliseconds) {
  for (;;) {
    const listener = new AbortController();
    const change = new Promise((resolve) => document.addEventListener("cluster-change", resolve, {signal: listener.signal}));
    try {
      await refresh();
      pollErrors.delete(refresh);
    } catch (error) {
      if (error instanceof ApiError && error.status === 401) return signOut();
      pollErrors.set(refresh, error instanceof Error ? error.message : String(error));
    }
    const [message] = pollErrors.values();
    Object.assign(findElement("#connection"), {hidden: !message, textContent: "not current: no answer from the cluster", title: message});
    await Promise.race([change, new Promise((resolve) => setTimeout(resolve, intervalMilliseconds))]);
    listener.abort();
  }
}

function startConsole() {
  findElement("#sign-in").hidden = true;
  findElement("main").hidden = false;
  Object.assign(findElement("#sign-out"), {hidden: false, onclick: signOut});
  registerSearchHandlers();
  pollForever(refreshGenerations, GENERATION_POLL_MILLISECONDS);
  pollForever(refreshCluster, CLUSTER_POLL_MILLISECONDS);
}

/**
 * The cluster status needs no quorum, so signing in works during an outage.
 * @param {Event} event
 * @returns {Promise<void>}
 */
async function signIn(event) {
  event.preventDefault();
  const button = Object.assign(findElement("#sign-in button"), {disabled: true});
  setToken(findElement("#token").value.trim());
  try {
    await refreshCluster();
    findElement("#token").value = "";
    startConsole();
  } catch (error) {
    setToken(null);
    const isRefused = error instanceof ApiError && (error.status === 401 || error.status === 403);
    findElement("#sign-in-error").textContent = isRefused ? "That is not an admin token of this cluster." : String(error);
  }
  button.disabled = false;
}

if (getToken() === null) {
  Object.assign(findElement("#sign-in"), {hidden: false, onsubmit: signIn});
  findElement("#token").focus();
} else {
  startConsole();
}
