// The route, and a card for each generation. Cards are updated in place, so that polling does not disturb focus.

import {callApi, getViewSequence} from "./api.js";
import {createChart} from "./chart.js";
import {openCreateDialog, openCutoverDialog, openDropDialog, openRollbackDialog} from "./dialogs.js";
import {createBadge, createCheckTable, createNote, findElement, formatDuration, formatShare, formatTime, runAction} from "./dom.js";
import {trackRequest} from "./interruption.js";

/**
 * @typedef {import("./api.js").Generation} Generation
 * @typedef {import("./api.js").Route} Route
 * @typedef {{time: number, share: number, bytesDone: number, lag: number}} Sample
 * @typedef {{element: HTMLElement, generation: Generation, samples: Sample[]}} Card
 */

const MAX_SAMPLE_COUNT = 600;
const RATE_SAMPLE_COUNT = 10;
const GATE_LAG_SECONDS = 5;

/** @type {Map<string, Card>} By ID and snapshot position, since a name can be used again, and after a restore an ID. */
const cards = new Map();

/** @param {Route} route */
export function renderRoute(route) {
  const {active, rollback_target: rollbackTarget, rollout, pins = [], pending_partitions: pendingPartitions} = route;
  // After a rollback, the target is the generation that was rejected. Only a cutover returns to it.
  const hasRollbackTarget = rollbackTarget && !route.rollback_target_rejected;
  const percent = rollout?.percent ?? 0;
  const shares = [percent > 0 && `${percent}%`, rollout?.orgs.length && `${rollout.orgs.length} named`].filter(Boolean).join(" and ") || "no organization";
  const [activeBar, rolloutBar] = [findElement("#route-active"), findElement("#route-rollout")];
  activeBar.textContent = `${active} · ${rollout || pins.length > 0 ? "all other" : "all"} organizations`;
  activeBar.style.flexGrow = 100 - percent;
  Object.assign(rolloutBar, {hidden: !rollout, textContent: `${rollout?.generation} · ${shares}`});
  findElement("#route-orgs").replaceChildren(...(rollout?.orgs ?? []).map((org) => createBadge(org, "accent")),
    ...pins.flatMap(({generation, orgs}) => orgs.map((org) => createBadge(`${org} pinned to ${generation}`, ""))));
  findElement("#route-bar").hidden = false;
  rolloutBar.style.flexGrow = percent;
  findElement("#route-summary").textContent = [
    `epoch ${route.epoch}`,
    route.rolled_back && `rolled back from ${route.previous}`,
    hasRollbackTarget && `rollback target ${rollbackTarget}`,
    pendingPartitions.length > 0 && `not complete: partitions ${pendingPartitions.join(", ")} switch once they have a quorum`,
  ].filter(Boolean).join(" · ");
  Object.assign(findElement("#roll-back"), {
    hidden: !rollout && !hasRollbackTarget,
    textContent: `Roll back from ${rollout?.generation ?? active}…`,
    onclick: () => openRollbackDialog(route, [...cards.values()].map(({generation}) => generation)),
  });
  for (const {element, generation} of cards.values()) updateActions(element, generation, route);
}

/** @param {Generation[]} generations Their actions follow with the next renderRoute. */
export function renderGenerations(generations) {
  const absentKeys = new Set(cards.keys());
  for (const generation of generations) {
    const key = `${generation.id} ${generation.snapshot_position}`;
    absentKeys.delete(key);
    const card = cards.get(key) ?? createCard(generation);
    cards.set(key, card);
    addSample(card.samples, generation);
    updateStatus(card, generation);
    card.generation = generation;
  }
  for (const key of absentKeys) {
    cards.get(key)?.element.remove();
    cards.delete(key);
  }
  Object.assign(findElement("#create"), {
    disabled: false,
    onclick: () => openCreateDialog(generations.map((generation) => generation.name), generations[0].sequence),
  });
}

/**
 * @param {Generation} generation
 * @returns {Card}
 */
function createCard(generation) {
  const {name, scheme} = generation;
  const element = findElement("#generation-template").content.firstElementChild.cloneNode(true);
  element.dataset.name = findElement("h3", element).textContent = name;
  Object.assign(findElement(".scheme", element), {
    textContent: [[scheme.analyzer.tokenizer, ...scheme.analyzer.filters].join(", "),
      [scheme.chunker.type, scheme.chunker.size].join(" ").trim(), scheme.scorer.type,
      scheme.overrides && `overrides: ${scheme.overrides.length}`].filter(Boolean).join(" · "),
    title: JSON.stringify(scheme, null, 2),
  });
  findElement("#generations").append(element);
  return {element, generation, samples: []};
}

/**
 * Keeps the whole time since the page opened, by dropping every other sample when there are too many.
 * @param {Sample[]} samples
 * @param {Generation} generation
 */
function addSample(samples, {state, progress, lag_seconds: lag}) {
  const share = state === "building" ? Math.min(progress.bytes_done / Math.max(progress.bytes_total, 1), 1) : 1;
  samples.push({time: Date.now() / 1000, share, bytesDone: progress.bytes_done, lag});
  if (samples.length > MAX_SAMPLE_COUNT) samples.splice(0, samples.length, ...samples.filter((_, index) => index % 2 === 0));
}

/**
 * @param {Card} card
 * @param {Generation} generation
 */
function updateStatus({element, samples}, {state, paused, progress, disk_bytes: diskBytes, late_replicas: lateReplicas = []}) {
  const [earlier, latest] = [samples[Math.max(samples.length - RATE_SAMPLE_COUNT, 0)], samples[samples.length - 1]];
  const tone = state === "active" ? "good" : state === "ready" ? "accent" : "warning";
  Object.assign(findElement(".state", element), {textContent: paused ? "paused" : state.replace("_", " "), className: `badge state ${tone}`});
  findElement(".charts", element).replaceChildren(
    createChart("Build progress", formatShare(latest.share), samples.map(({time, share}) => [time, share]), {maximum: 1}),
    createChart(`Lag (gate: ${GATE_LAG_SECONDS} s)`, formatDuration(latest.lag), samples.map(({time, lag}) => [time, lag]),
      {maximum: 1.2 * GATE_LAG_SECONDS, limit: GATE_LAG_SECONDS}));
  const rate = (latest.bytesDone - earlier.bytesDone) / (latest.time - earlier.time);
  findElement(".counts", element).textContent = [
    state === "building" && `${progress.documents_done.toLocaleString("en")} of ${progress.documents_total.toLocaleString("en")} documents`,
    state === "building" && !paused && rate > 0 && `${(rate / 1e6).toFixed(1)} MB/s`,
    !paused && progress.eta_seconds && `${formatDuration(progress.eta_seconds)} left`,
    `${(diskBytes / 1e6).toLocaleString("en", {maximumFractionDigits: 1})} MB of index on disk`,
    progress.bytes_shared && `${formatShare(progress.bytes_shared / progress.bytes_total)} shared with older generations`,
    ...lateReplicas.map(({address, partitions}) => `not yet on ${address} (partitions ${partitions.join(", ")})`),
  ].filter(Boolean).join(" · ");
}

/**
 * @param {HTMLElement} element
 * @param {Generation} generation
 * @param {Route} route
 */
function updateActions(element, generation, route) {
  const {id, name, state, paused} = generation;
  const [isActive, isRolledOut, isRollbackTarget] = [route.active, route.rollout?.generation, route.rollback_target].map((other) => other === name);
  const hasPins = (route.pins ?? []).some((pin) => pin.generation === name);
  const hasOtherPins = (route.pins ?? []).some((pin) => pin.generation !== name);
  findElement(".actions", element).hidden = false;
  const [output, verify, pause] = [".gate", ".verify", ".pause"].map((selector) => findElement(selector, element));
  findElement(".role", element).textContent = isRolledOut ? "being rolled out"
    : route.rolled_back && route.previous === name || isRollbackTarget && route.rollback_target_rejected ? "rolled back"
    : isRollbackTarget ? "rollback target" : hasPins && !isActive ? "answers pinned organizations" : "";
  const refusal = route.rollout && !isRolledOut ? `Complete the rollout of ${route.rollout.generation}, or roll it back, first.` : "";
  Object.assign(findElement(".cut-over", element), {
    hidden: isActive && !hasOtherPins, disabled: state !== "ready" && !isActive || refusal !== "", title: refusal, onclick: () => openCutoverDialog(generation, route),
  });
  Object.assign(findElement(".drop", element), {hidden: isActive || isRolledOut || hasPins, onclick: () => openDropDialog(generation, route)});
  Object.assign(pause, {hidden: isActive || isRolledOut || isRollbackTarget || hasPins, textContent: paused ? "Resume" : "Pause"});
  pause.onclick = () => runAction(pause, output, async () => {
    await callApi("POST", ["generations", name, paused ? "resume" : "pause"], undefined, {parameters: {if_id: `${id}`}, sequence: getViewSequence(generation, route)});
    document.dispatchEvent(new Event("cluster-change"));
    return [];
  });
  verify.onclick = () => runAction(verify, output, async () => {
    const {checks} = await trackRequest(callApi("POST", ["generations", name, "verify"]), `The gate of ${name} was canceled by leaving the page.`);
    return [createCheckTable(checks), createNote(`Checked at ${formatTime(Date.now())}. Every cutover checks again.`)];
  });
}
