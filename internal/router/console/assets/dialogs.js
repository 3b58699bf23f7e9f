// The changes that need confirmation. A switch carries the epoch of the route that the operator saw,
// so that it is refused if someone else has changed the route since.

import {callApi} from "./api.js";
import {createElement, createNote, findElement, runAction} from "./dom.js";

/** @typedef {import("./api.js").Route} Route */

/**
 * Shows the dialog. It closes once action succeeds, and otherwise shows the error.
 * @param {string} title
 * @param {"primary" | "danger"} tone
 * @param {string} confirmText
 * @param {Node[]} body
 * @param {() => Promise<unknown>} action
 */
function openDialog(title, tone, confirmText, body, action) {
  const dialog = findElement("dialog");
  const confirm = Object.assign(findElement("#dialog-confirm"), {textContent: confirmText, className: tone});
  const cancel = findElement("#dialog-cancel");
  findElement("#dialog-title").textContent = title;
  findElement("#dialog-body").replaceChildren(...body);
  findElement("#dialog-error").replaceChildren();
  cancel.onclick = () => dialog.close();
  // A request that has been sent cannot be canceled.
  dialog.oncancel = () => !cancel.disabled;
  findElement("form", dialog).onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    cancel.disabled = true;
    await runAction(confirm, findElement("#dialog-error"), async () => {
      await action();
      dialog.close();
      return [];
    });
    cancel.disabled = false;
    document.dispatchEvent(new Event("cluster-change"));
  };
  dialog.showModal();
}

/**
 * @param {string[]} existingNames
 * @returns {Promise<void>}
 */
export async function openCreateDialog(existingNames) {
  /** @type {{name: string, summary: string, scheme: object}[]} */
  const presets = await (await fetch("presets.json")).json();
  const lastNumber = Math.max(1, ...existingNames.map((existing) => Number(/^g(\d+)$/.exec(existing)?.[1] ?? 0)));
  const name = createElement("input", {id: "generation-name", value: `g${lastNumber + 1}`, required: true});
  const scheme = createElement("textarea", {id: "scheme", rows: 18, spellcheck: false, required: true});
  const preset = createElement("select", {id: "preset"}, ...presets.map((item) => new Option(`${item.name}: ${item.summary}`, item.name)));
  preset.onchange = () => { scheme.value = JSON.stringify(presets[preset.selectedIndex].scheme, null, 2); };
  preset.value = "technical";
  preset.onchange();
  openDialog("New generation", "primary", "Start the build", [
    createElement("label", {}, "Name", name),
    createElement("label", {}, "Preset", preset),
    createElement("label", {}, "Scheme (JSON)", scheme),
    createNote("The build runs beside live traffic, and changes no answer until a cutover."),
  ], () => callApi("POST", ["generations"], {name: name.value, scheme: JSON.parse(scheme.value)}));
}

/**
 * @param {string} name
 * @param {Route} route
 */
export function openCutoverDialog(name, route) {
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
  scope.onchange = () => {
    percentLabel.hidden = percent.disabled = scope.value !== "percent";
    orgsLabel.hidden = orgs.disabled = scope.value !== "orgs";
  };
  scope.onchange();
  openDialog(`Cut over to ${name}`, "primary", "Run the gate and switch", [
    createElement("label", {}, "Move", scope), percentLabel, orgsLabel,
    createNote(`Nothing changes unless the gate passes. Organizations already moved stay on ${name}. One rollback returns them all to ${route.active}.`),
  ], () => callApi("POST", ["generations", name, "cutover"], {
    if_epoch: route.epoch,
    percent: percent.disabled ? undefined : percent.valueAsNumber,
    orgs: orgs.disabled ? undefined : orgs.value.split("\n").map((/** @type {string} */ line) => line.trim()).filter(Boolean),
  }));
}

/** @param {Route} route */
export function openRollbackDialog(route) {
  const [from, target] = route.rollout ? [route.rollout.generation, route.active] : [route.active, route.rollback_target];
  openDialog(`Roll back from ${from}`, "danger", `Switch to ${target}`, [
    createElement("p", {}, `Every organization that ${from} answers switches to ${target}, which has kept up with all writes. ${from} is kept.`),
  ], () => callApi("POST", ["rollback"], {from, if_epoch: route.epoch}));
}

/**
 * @param {string} name
 * @param {Route} route
 */
export function openDropDialog(name, route) {
  const isRollbackTarget = route.rollback_target === name;
  const typedName = createElement("input", {id: "typed-name", required: true, autocomplete: "off"});
  typedName.oninput = () => typedName.setCustomValidity(typedName.value === name ? "" : `Type ${name}.`);
  openDialog(`Drop ${name}`, "danger", `Drop ${name}`, [
    createElement("p", {}, `This deletes the index of ${name}. Documents are kept, but only a rebuild brings the index back.`),
    createElement("p", {className: "error"}, isRollbackTarget ? `${name} is the rollback target: no rollback will be possible.` : ""),
    createElement("label", {}, `Type ${name} to confirm`, typedName),
  ], () => callApi("DELETE", ["generations", name], undefined, isRollbackTarget ? "?force=true" : ""));
}
