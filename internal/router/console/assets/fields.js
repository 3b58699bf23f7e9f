// Readers of form fields. Each shows the cause of invalid input beside its field, and throws a FieldError.

import {ApiError, parseInputJson} from "./api.js";
import {createElement, FieldError, findElement} from "./dom.js";

/** @typedef {HTMLInputElement | HTMLTextAreaElement} Field */

/**
 * Shows message until the field's form is next edited or submitted.
 * @param {Field} field
 * @param {string} message
 * @returns {never}
 */
function rejectField(field, message) {
  clearFieldErrors(field.form ?? document);
  field.after(createElement("span", {className: "error", role: "alert"}, message));
  field.ariaInvalid = "true";
  field.focus();
  throw new FieldError(message);
}

/**
 * The API starts the message of an invalid request with the name of its member.
 * @param {unknown} error
 * @param {Record<string, string>} selectorByMember
 * @returns {never} It rejects the field of that member, or else throws error.
 */
export function rejectNamedField(error, selectorByMember) {
  if (!(error instanceof ApiError) || error.status !== 400 && error.status !== 413) throw error;
  const member = error.message.split(/\W/)[0];
  if (!Object.hasOwn(selectorByMember, member)) throw error;
  return rejectField(findElement(selectorByMember[member]), error.message);
}

/** @param {ParentNode} form */
export function clearFieldErrors(form) {
  for (const field of form.querySelectorAll("[aria-invalid]")) {
    field.ariaInvalid = null;
    field.nextElementSibling?.remove();
  }
}

for (const form of document.forms) {
  // Capturing listeners run before the form's own handler, which may reject a field again.
  for (const type of ["input", "submit"]) form.addEventListener(type, () => clearFieldErrors(form), {capture: true});
}

/**
 * @param {Field} field
 * @param {string} subject The field's name in a message.
 * @returns {string} The text without surrounding whitespace, which is not empty.
 */
export function readText(field, subject) {
  return field.value.trim() || rejectField(field, `The ${subject} has only whitespace.`);
}

/**
 * @param {Field} field
 * @param {string} subject
 * @returns {object}
 */
export function readJsonObject(field, subject) {
  const text = readText(field, subject);
  if (!text.startsWith("{")) rejectField(field, `The ${subject} must be a JSON object, of the form {"name": "value"}.`);
  try {
    return parseInputJson(text);
  } catch (error) {
    const hint = /[“”„]/.test(text) ? ' It has typographic quotes, but only " delimits a string.' : "";
    return rejectField(field, `The ${subject} is not valid JSON: ${/** @type {Error} */ (error).message}.${hint}`);
  }
}

/**
 * @param {Field} field
 * @returns {string} Text that an HTTP header can carry.
 */
export function readToken(field) {
  const token = readText(field, "token");
  const match = /[^ -~]/u.exec(token);
  if (!match) return token;
  const codePoint = match[0].codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0");
  return rejectField(field, `Character ${match.index + 1} of the token is U+${codePoint}, but a token has only printable ASCII characters. Copy it again.`);
}
