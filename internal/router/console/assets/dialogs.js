// The changes that need confirmation. Each carries the epoch, the generation ID and the sequence of the view from
// which its dialog opened. So it is refused if someone else has made a conflicting change since.

import {ApiError, callApi, generateRequestId, getViewSequence, parseJson, readSequence} from "./api.js";
import {clearOutput, createBadge, createElement, createNote, findElement, formatDuration, runAction} from "./dom.js";
import {clearFieldErrors, readJsonObject, readText, rejectNamedField} from "./fields.js";
import {trackRequest} from "./interruption.js";

/** @typedef {import("./api.js").Route} Route */

let presetError = "";
/** @type {{name: string, summary: string, scheme: object}[]} */
const presets = await fetch("presets.json")
  .then((response) => response.ok ? response.json() : Promise.reject(new Error(`HTTP status ${response.status}`)))
  .catch((error) => {
    presetError = `presets.json could not be loaded (${error.message}). Enter a scheme, or reload the page.`;
    return [];
  });

/**
 * @param {bigint | undefined} sequence
 * @returns {typeof callApi} callApi for changes that count as issued at sequence.
 */
function createChangeSender(sequence) {
  return async (method, segments, body, options) => {
    try {
      return await callApi(method, segments, body, {...options, sequence});
    } catch (error) {
      if (!(error instanceof ApiError) || error.status > 0 && error.status < 500) throw error;
      throw new Error(`The outcome is unknown: the change may have been applied, or may still be. ${error.message}`);
    }
  };
}

/**
 * Shows the new route before the next poll, so that a dialog that opens at once has its epoch.
 * @param {typeof callApi} sendChange
 * @param {string[]} segments
 * @param {object} body
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function switchRoute(sendChange, segments, body, signal) {
  const route = await sendChange("POST", segments, body, {signal});
  document.dispatchEvent(new CustomEvent("route-change", {detail: {...route, sequence: await readSequence()}}));
}

/**
 * @param {string[]} orgs
 * @param {AbortSignal} signal
 * @returns {Promise<string[]>} Those that have never been written, or have been erased.
 */
async function findUnknownOrgs(orgs, signal) {
  const unknownOrgs = [];
  for (const org of orgs) {
    /** @type {{changes: {op: string}[], next: string, caught_up: boolean}} */
    let page = {changes: [], next: "", caught_up: false};
    while (page.changes.length === 0 && !page.caught_up) {
      page = await callApi("GET", ["changes"], undefined, {parameters: {org, after: page.next, limit: "1"}, signal});
    }
    if (page.changes.every(({op}) => op === "erase_org")) unknownOrgs.push(org);
  }
  return unknownOrgs;
}

/**
 * Shows the dialog. It closes once action succeeds, and otherwise shows the error.
 * @param {string} title
 * @param {"primary" | "danger"} tone
 * @param {string} confirmText
 * @param {bigint | undefined} sequence A write with a version needs none.
 * @param {Node[]} body
 * @param {(signal: AbortSignal, sendChange: typeof callApi) => Promise<unknown>} action
 */
function openDialog(title, tone, confirmText, sequence, body, action) {
  const dialog = findElement("dialog");
  const sendChange = createChangeSender(sequence);
  const confirm = Object.assign(findElement("#dialog-confirm"), {textContent: confirmText, className: tone});
  const cancel = findElement("#dialog-cancel");
  findElement("#dialog-title").textContent = title;
  findElement("#dialog-body").replaceChildren(...body);
  findElement("#dialog-error").replaceChildren();
  findElement("#interruption").replaceChildren();
  /** @type {AbortController | undefined} Set while action runs. */
  let request;
  // The dialog stays open during a request, to show its outcome. A browser closes it on a repeated Escape regardless of oncancel.
  cancel.onclick = () => request ? request.abort() : dialog.close();
  dialog.oncancel = () => !request;
  dialog.onclose = () => request && dialog.showModal();
  findElement("form", dialog).onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    const {signal} = request = new AbortController();
    cancel.textContent = "Stop waiting";
    await runAction(confirm, findElement("#dialog-error"), async () => {
      const interruption = `"${title}" was interrupted by leaving the page, which cancels a running gate. Check below whether it was applied.`;
      await trackRequest(action(signal, sendChange), interruption).finally(() => { request = undefined; });
      dialog.close();
      return [];
    });
    cancel.textContent = "Cancel";
    document.dispatchEvent(new Event("cluster-change"));
  };
  dialog.showModal();
}

/**
 * @param {object} scheme
 * @param {boolean} isFull
 * @returns {Promise<Node[]>}
 */
async function estimateBuild(scheme, isFull) {
  const {seconds, disk_bytes: diskBytes, fits, nodes} = await callApi("POST", ["estimate"], {scheme, full: isFull});
  /** @type {(byteCount: number) => string} */
  const formatSize = (byteCount) => `${Math.ceil(byteCount / 1e6).toLocaleString("en")} MB`;
  const memoryBytes = Math.max(...nodes.map((/** @type {{memory_bytes: number}} */ node) => node.memory_bytes));
  return [
    createNote(`About ${formatDuration(seconds)}, ${formatSize(diskBytes)} of disk in all, and up to ${formatSize(memoryBytes)} of memory on a node. `),
    fits ? createBadge("fits", "") : createBadge("a node lacks the disk space", "warning"),
  ];
}

/**
 * @param {string[]} existingNames
 * @param {bigint} sequence
 */
export function openCreateDialog(existingNames, sequence) {
  const lastNumber = Math.max(1, ...existingNames.map((existing) => Number(/^g(\d+)$/.exec(existing)?.[1] ?? 0)));
  const name = createElement("input", {id: "generation-name", value: `g${lastNumber + 1}`, required: true});
  const scheme = createElement("textarea", {id: "scheme", rows: 18, spellcheck: false, required: true});
  const preset = createElement("select", {id: "preset"}, ...presets.map((item) => new Option(`${item.name}: ${item.summary}`, item.name)));
  preset.onchange = () => { scheme.value = JSON.stringify(presets[preset.selectedIndex].scheme, null, 2); };
  preset.value = "technical";
  if (!presetError) preset.onchange();
  const full = createElement("input", {id: "full-build", type: "checkbox"});
  const estimate = createElement("div", {id: "estimate"});
  const estimateButton = createElement("button", {id: "run-estimate", type: "button"}, "Estimate");
  estimateButton.onclick = () => {
    clearFieldErrors(findElement("dialog"));
    runAction(estimateButton, estimate, async () => estimateBuild(readJsonObject(scheme, "scheme"), full.checked));
  };
  preset.oninput = scheme.oninput = full.oninput = () => clearOutput(estimate);
  /** @type {Map<string, string>} The IDs of the requests whose outcome is unknown, by body. A repetition gets the first one's answer. */
  const requestIds = new Map();
  openDialog("New generation", "primary", "Start the build", sequence, [
    createElement("label", {}, "Name", name),
    presetError ? createElement("p", {className: "error"}, presetError) : createElement("label", {}, "Preset", preset),
    createElement("label", {}, "Scheme (JSON)", scheme),
    createElement("label", {className: "inline"}, full, "Index all text again, even where the analyzer and chunker are unchanged"),
    createElement("div", {}, estimateButton, estimate),
    createNote("The build runs beside live traffic, and changes no answer until a cutover."),
  ], async (signal, sendChange) => {
    const body = {name: readText(name, "name"), scheme: readJsonObject(scheme, "scheme"), full: full.checked};
    const key = JSON.stringify(body);
    const requestId = requestIds.get(key) ?? generateRequestId();
    requestIds.set(key, requestId);
    let isCreated = false;
    await sendChange("POST", ["generations"], body, {signal, requestId, onResponse: ({status}) => { isCreated = status === 201; }})
      .catch((error) => {
        // A refusal for lack of disk space, say, must not be repeated once there is space.
        if (error instanceof ApiError && error.status === 409) requestIds.delete(key);
        rejectNamedField(error, {name: "#generation-name", scheme: "#scheme"});
      });
    requestIds.delete(key);
    if (!isCreated) throw new Error(`${body.name} already exists with this scheme, so no build was started. Choose another name.`);
  });
}

/**
 * @param {string} text
 * @returns {string[]} Its distinct lines that are not blank.
 */
function splitNames(text) {
  return [...new Set(text.split("\n").map((line) => line.trim()).filter(Boolean))];
}

/**
 * @param {import("./api.js").Generation} generation
 * @param {Route} route
 */
export function openCutoverDialog(generation, route) {
  const {id, name} = generation;
  const movedPercent = route.rollout?.percent ?? 0;
  const percent = createElement("input", {
    id: "percent", type: "number", min: Math.max(movedPercent, 0.01), max: 100, step: 0.01, required: true,
    value: [10, 50, 100].find((step) => step > movedPercent),
  });
  const orgs = createElement("textarea", {id: "orgs", rows: 4, required: true});
  const scope = createElement("select", {id: "scope"},
    new Option("A percentage of the organizations", "percent"), new Option("Named organizations", "orgs"), new Option("All organizations", "all"));
  const percentLabel = createElement("label", {}, "Percent (100 completes the rollout)", percent);
  const orgsLabel = createElement("label", {}, "Organizations, one on each line", orgs);
  const orgList = createElement("div", {id: "org-list", className: "names"});
  const allowsUnknown = createElement("input", {id: "allow-unknown", type: "checkbox"});
  const unknownLabel = createElement("label", {className: "inline"}, allowsUnknown, "Include the unknown names, in case they are created later");
  /** @type {() => string[]} */
  const listOrgs = () => orgs.disabled ? [] : splitNames(String(orgs.value));
  /** @type {(unknownOrgs: string[]) => void} */
  const renderOrgs = (unknownOrgs) => {
    orgList.replaceChildren(...listOrgs().map((org) => unknownOrgs.includes(org) ? createBadge(`unknown: ${org}`, "bad") : createBadge(org, "")));
    unknownLabel.hidden = unknownOrgs.length === 0;
    allowsUnknown.checked = false;
  };
  orgs.oninput = () => renderOrgs([]);
  scope.onchange = () => {
    percentLabel.hidden = percent.disabled = scope.value !== "percent";
    orgsLabel.hidden = orgs.disabled = scope.value !== "orgs";
    renderOrgs([]);
  };
  if (name === route.active) {
    // A cutover to the active generation only moves the pinned organizations that it names.
    Object.assign(scope, {value: "orgs", disabled: true});
    orgs.value = (route.pins ?? []).flatMap((pin) => pin.orgs).join("\n");
  }
  scope.onchange();
  openDialog(`Cut over to ${name}`, "primary", "Run the gate and switch", getViewSequence(generation, route), [
    createElement("label", {}, "Move", scope), percentLabel, orgsLabel, orgList, unknownLabel,
    createNote("Nothing changes unless the gate passes. Pinned organizations move only if they are named." +
      (name === route.active ? "" : ` Organizations already moved stay on ${name}. One rollback returns them all to ${route.active}.`)),
  ], async (signal, sendChange) => {
    if (!orgs.disabled) readText(orgs, "organization list");
    const names = listOrgs();
    const body = {if_epoch: route.epoch, if_id: id, percent: percent.disabled ? undefined : percent.valueAsNumber, orgs: orgs.disabled ? undefined : names};
    const unknownOrgs = allowsUnknown.checked ? [] : await findUnknownOrgs(names, signal);
    if (unknownOrgs.length > 0) {
      renderOrgs(unknownOrgs);
      throw new Error(`Nothing was switched. Unknown organizations: ${unknownOrgs.length} of ${names.length}. Names are case-sensitive, one on each line.`);
    }
    await switchRoute(sendChange, ["generations", name, "cutover"], body, signal);
  });
}

/**
 * @param {Route} route
 * @param {import("./api.js").Generation[]} generations
 */
export function openRollbackDialog(route, generations) {
  const [from, target] = route.rollout ? [route.rollout.generation, route.active] : [route.active, route.rollback_target];
  const lag = generations.find(({name}) => name === target)?.lag_seconds;
  const lagNote = lag === undefined ? "whose lag is unknown" : `whose last reported lag is ${formatDuration(lag)}`;
  const orgs = createElement("textarea", {id: "rollback-orgs", rows: 2});
  openDialog(`Roll back from ${from}`, "danger", `Switch to ${target}`, route.sequence, [
    createElement("p", {}, `Every organization that ${from} answers switches to ${target}, ${lagNote}. ${from} is kept.`),
    createElement("label", {}, `Or only these organizations, one on each line. They stay on ${target} until a cutover names them.`, orgs),
    createElement("p", {className: "error"}, route.rolled_back ? `${route.previous} has already been rolled back. This is a further switch.` : ""),
  ], async (signal, sendChange) => {
    const names = splitNames(String(orgs.value));
    const unknownOrgs = await findUnknownOrgs(names, signal);
    if (unknownOrgs.length > 0) throw new Error(`Nothing was switched. Unknown organizations: ${unknownOrgs.join(", ")}. Names are case-sensitive, one on each line.`);
    await switchRoute(sendChange, ["rollback"], {from, orgs: names.length > 0 ? names : undefined, if_epoch: route.epoch}, signal);
  });
}

/**
 * @param {import("./api.js").Generation} generation
 * @param {Route} route
 */
export function openDropDialog(generation, route) {
  const {id, name} = generation;
  const isRollbackTarget = route.rollback_target === name;
  const typedName = createElement("input", {id: "typed-name", required: true, autocomplete: "off"});
  typedName.oninput = () => typedName.setCustomValidity(typedName.value === name ? "" : `Type ${name}.`);
  openDialog(`Drop ${name}`, "danger", `Drop ${name}`, getViewSequence(generation, route), [
    createElement("p", {}, `This deletes the index of ${name}. Documents are kept, but only a rebuild brings the index back.`),
    createElement("p", {className: "error"}, isRollbackTarget && !route.rollback_target_rejected ? `${name} is the rollback target: no rollback from ${route.active} will be possible.` : ""),
    createElement("label", {}, `Type ${name} to confirm`, typedName),
  ], async (signal, sendChange) => {
    // The card can be older than the route's sequence, and no precondition covers paused.
    const current = await callApi("GET", ["generations", name], undefined, {signal});
    if (current.id === id && current.paused !== generation.paused) throw new ApiError({status: 409, code: "epoch_conflict", detail: ""});
    await sendChange("DELETE", ["generations", name], undefined,
      {parameters: {force: `${isRollbackTarget}`, if_id: `${id}`, if_epoch: `${route.epoch}`}, signal});
  });
}

/**
 * @param {string} org
 * @returns {Promise<void>}
 */
export async function openSynonymsDialog(org) {
  const {version, sets} = await callApi("GET", ["orgs", org, "synonyms"]);
  const lines = sets.map((/** @type {string[]} */ set) => `\n  ${JSON.stringify(set)}`);
  const text = createElement("textarea", {id: "synonyms", rows: 18, spellcheck: false, required: true, value: `{"sets": [${lines.join()}\n]}`});
  const nextVersion = BigInt(JSON.stringify(version)) + 1n;
  openDialog(`Synonyms of ${org}`, "primary", `Save as version ${nextVersion}`, undefined, [
    createElement("label", {}, "Sets (JSON)", text),
    createNote('A set such as ["sso", "single sign on"] makes each entry find the others. It holds at once, in every generation.'),
  ], async (signal, sendChange) => {
    const body = {...readJsonObject(text, "value of synonyms"), version: parseJson(String(nextVersion))};
    const {result} = await sendChange("PUT", ["orgs", org, "synonyms"], body, {signal}).catch((error) => rejectNamedField(error, {sets: "#synonyms"}));
    if (result === "superseded") throw new Error("Nothing was saved, because a later version has been written since this dialog opened.");
  });
}
