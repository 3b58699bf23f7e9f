// Nodes and partitions.

import {createBadge, createElement, createTable, createWrappingText, findElement} from "./dom.js";

/**
 * @typedef {{address: string, healthy: boolean, replica_count: number, leader_count: number, zone?: string, draining?: boolean}} NodeStatus
 * @typedef {{id: number, leader: string, healthy: boolean, replicas: {address: string, state: string, healthy: boolean}[]}} GroupStatus
 * @typedef {{healthy: boolean, nodes: NodeStatus[], control: GroupStatus, partitions: GroupStatus[]}} ClusterStatus
 */

const MAX_LISTED_PARTITIONS = 200;
const VOTING_STATES = ["leader", "follower", "leaderless", "reconfiguring", "lagging", "disconnected", "indexing", "inconsistent"];

/**
 * @template {{healthy: boolean}} Item
 * @param {Item[]} items
 * @returns {Item[]}
 */
function sortUnhealthyFirst(items) {
  return [...items].sort((left, right) => Number(left.healthy) - Number(right.healthy));
}

/**
 * @param {string} label
 * @param {GroupStatus} group
 * @returns {(Node | string)[]}
 */
function buildGroupRow(label, {leader, replicas}) {
  const badges = replicas.map(({address, state, healthy}) =>
    Object.assign(createBadge(healthy ? state : `${address} ${state}`, healthy ? "good" : "bad"), {title: address}));
  return [label, leader ? createWrappingText(leader) : createBadge("none", "bad"), createElement("span", {className: "replicas"}, ...badges)];
}

/**
 * @param {GroupStatus} group
 * @returns {boolean} Whether it has a majority that can confirm or elect a leader.
 */
function hasMajority({replicas}) {
  return 2 * replicas.filter(({state}) => VOTING_STATES.includes(state)).length > replicas.length;
}

/**
 * @param {ClusterStatus} cluster
 * @returns {string} Why the route and the generations cannot be read, or "" if the control group has a majority.
 */
export function describeLostMajority({control}) {
  if (hasMajority(control)) return "";
  const {replicas} = control;
  const causes = replicas.filter(({state}) => !VOTING_STATES.includes(state)).map(({address, state}) => `${address} is ${state}`);
  return `The control group has lost its majority: ${replicas.length - causes.length} of ${replicas.length} replicas can vote (${causes.join(", ")}). ` +
    'Restart or reconnect those nodes. If their disks are lost, "genswitch cluster" shows how to recover.';
}

/**
 * @param {ClusterStatus} cluster
 * @returns {HTMLElement}
 */
function describeHealth({healthy, control, partitions}) {
  const unavailableCount = partitions.filter((partition) => !hasMajority(partition)).length;
  const controlNote = hasMajority(control) ? "" : "; no switch is possible";
  if (unavailableCount > 0) return createBadge(`outage: ${unavailableCount} of ${partitions.length} partitions serve no searches, since they lack a majority${controlNote}`, "bad");
  // An idle partition replaces a silent leader only at its next request.
  const leaderlessCount = partitions.filter(({leader}) => leader === "").length;
  if (leaderlessCount > 0) return createBadge(`degraded: ${leaderlessCount} of ${partitions.length} partitions have yet to elect a leader${controlNote}`, "warning");
  return healthy ? createBadge("cluster healthy", "good") : createBadge(`degraded, but all searches are served${controlNote}`, "warning");
}

/** @param {ClusterStatus} cluster */
export function renderCluster(cluster) {
  const {nodes, control, partitions} = cluster;
  findElement("#health").replaceChildren(describeHealth(cluster));
  findElement("#nodes").replaceChildren(createTable(["Address", "State", "Zone", "Replicas", "Leaders"], sortUnhealthyFirst(nodes).map((node) => [
    createWrappingText(node.address),
    node.healthy ? createBadge(node.draining ? "draining" : "healthy", node.draining ? "warning" : "good") : createBadge("unreachable", "bad"),
    createWrappingText(node.zone ?? "–"), node.replica_count, node.leader_count,
  ])));
  findElement("#partition-summary").textContent = `${partitions.filter(hasMajority).length} of ${partitions.length} with a majority, ` +
    `${partitions.filter((partition) => partition.healthy).length} with all replicas healthy` +
    (partitions.length > MAX_LISTED_PARTITIONS ? `; ${MAX_LISTED_PARTITIONS} are listed, unhealthy ones first` : "");
  findElement("#partitions").replaceChildren(createTable(["Partition", "Leader", "Replicas"], [
    buildGroupRow("control", control),
    ...sortUnhealthyFirst(partitions).slice(0, MAX_LISTED_PARTITIONS).map((partition) => buildGroupRow(String(partition.id), partition)),
  ]));
}
