// Nodes and partitions.

import {createBadge, createElement, createTable, findElement} from "./dom.js";

/**
 * @typedef {{address: string, healthy: boolean, replica_count: number, leader_count: number, zone?: string, draining?: boolean}} NodeStatus
 * @typedef {{id: number, leader: string, healthy: boolean, replicas: {address: string, state: string, healthy: boolean}[]}} GroupStatus
 * @typedef {{healthy: boolean, nodes: NodeStatus[], control: GroupStatus, partitions: GroupStatus[]}} ClusterStatus
 */

const MAX_LISTED_PARTITIONS = 200;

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
  return [label, leader || createBadge("none", "bad"), createElement("span", {}, ...badges)];
}

/** @param {ClusterStatus} cluster */
export function renderCluster({healthy, nodes, control, partitions}) {
  Object.assign(findElement("#health"), {
    hidden: false, textContent: healthy ? "cluster healthy" : "cluster degraded", className: `badge ${healthy ? "good" : "bad"}`,
  });
  findElement("#nodes").replaceChildren(createTable(["Address", "State", "Zone", "Replicas", "Leaders"], sortUnhealthyFirst(nodes).map((node) => [
    node.address,
    node.healthy ? createBadge(node.draining ? "draining" : "healthy", node.draining ? "warning" : "good") : createBadge("unreachable", "bad"),
    node.zone ?? "–", node.replica_count, node.leader_count,
  ])));
  findElement("#partition-summary").textContent = `${partitions.filter((partition) => partition.healthy).length} of ${partitions.length} healthy` +
    (partitions.length > MAX_LISTED_PARTITIONS ? `; ${MAX_LISTED_PARTITIONS} are listed, unhealthy ones first` : "");
  findElement("#partitions").replaceChildren(createTable(["Partition", "Leader", "Replicas"], [
    buildGroupRow("control", control),
    ...sortUnhealthyFirst(partitions).slice(0, MAX_LISTED_PARTITIONS).map((partition) => buildGroupRow(String(partition.id), partition)),
  ]));
}
