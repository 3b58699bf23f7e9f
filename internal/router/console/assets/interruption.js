// Leaving the page cancels its requests. The next page in the tab reports that.

import {findElement} from "./dom.js";

const INTERRUPTION_KEY = "genswitch-interruption";

/** @type {Map<Promise<unknown>, string>} */
const messagesByRequest = new Map();

addEventListener("beforeunload", () => sessionStorage.setItem(INTERRUPTION_KEY, [...messagesByRequest.values()].join(" ")));

/**
 * @template Result
 * @param {Promise<Result>} request
 * @param {string} message Shown by reportInterruption if the page is unloaded before request ends.
 * @returns {Promise<Result>}
 */
export function trackRequest(request, message) {
  messagesByRequest.set(request, message);
  return request.finally(() => messagesByRequest.delete(request));
}

export function reportInterruption() {
  findElement("#interruption").textContent = sessionStorage.getItem(INTERRUPTION_KEY);
  sessionStorage.removeItem(INTERRUPTION_KEY);
}
