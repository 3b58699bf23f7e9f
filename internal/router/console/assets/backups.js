// Backup schedules, and the restores that have not ended.

import {callApi} from "./api.js";
import {createBadge, createTable, createWrappingText, findElement} from "./dom.js";

/**
 * @typedef {{url: string, interval_seconds: number, last_backup?: {number: number, started_at: string}, failure?: string}} BackupSchedule
 * @typedef {{org?: string, state: string, source?: {url: string, follow?: boolean}, backup?: number, backup_started_at?: string, failure?: string}} Restore
 */

/**
 * @param {string} task
 * @param {string} location
 * @param {number | undefined} backupNumber
 * @param {string | undefined} startTime
 * @param {string} state
 * @param {string | undefined} failure
 * @returns {(Node | string)[]}
 */
function buildRow(task, location, backupNumber, startTime, state, failure) {
  const lastBackup = startTime ? `${backupNumber}, started ${new Date(startTime).toLocaleString()}` : "–";
  return [createWrappingText(task), createWrappingText(location), lastBackup, createBadge(failure ? "failing" : state, failure ? "bad" : ""), createWrappingText(failure ?? "")];
}

/** @returns {Promise<void>} */
export async function refreshBackups() {
  /** @type {[{schedules: BackupSchedule[]}, {restores: Restore[]}]} */
  const [{schedules}, {restores}] = [await callApi("GET", ["backup-schedules"]), await callApi("GET", ["restores"])];
  const rows = [
    ...schedules.map(({url, interval_seconds, last_backup, failure}) =>
      buildRow(`Backup every ${interval_seconds} s`, url, last_backup?.number, last_backup?.started_at, "scheduled", failure)),
    ...restores.filter(({state}) => state !== "active" && state !== "canceled").map(({org, state, source, backup, backup_started_at, failure}) =>
      buildRow(`Restore of ${org ?? "the cluster"}, which serves nothing yet`, source?.url ?? "export files", backup, backup_started_at, source?.follow && backup ? "standby" : state, failure)),
  ];
  findElement("#backups").replaceChildren(rows.length > 0 ? createTable(["Task", "Repository", "Last backup", "State", "Failure"], rows)
    : 'No backup is scheduled. See "genswitch backup schedule --help".');
}
