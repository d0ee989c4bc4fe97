// The health of a cluster's machines, or the free space of a directory.

import { getElement, makeElement } from "../dom";
import { formatQuantity } from "../format";
import type { ClusterNode, Status, Store } from "./api";
import { formatBytes, setText, updateChildren } from "./elements";

interface Machine {
  nodes: ClusterNode[];
  /** That of a node that is not live, if there is one. */
  state: string;
}

function formatState(state: string): string {
  return state.replace("_", " ");
}

/** Those with a fault come first. */
function listMachines(nodes: ClusterNode[]): Machine[] {
  const machines = new Map<string, Machine>();
  for (const node of nodes) {
    const machine = machines.get(node.host) ?? { nodes: [], state: "live" };
    machine.nodes.push(node);
    if (machine.state === "live") machine.state = node.state;
    machines.set(node.host, machine);
  }
  return [...machines.values()].sort((a, b) => Number(a.state === "live") - Number(b.state === "live"));
}

function describeHealth(machines: Machine[]): string {
  const counts = new Map<string, number>();
  for (const { state } of machines) counts.set(state, (counts.get(state) ?? 0) + 1);
  const liveNodes = machines.flatMap(({ nodes }) => nodes).filter(({ state }) => state === "live");
  const states = counts.size === 1 && counts.has("live") ? "all live" : [...counts].map(([state, count]) => `${count} ${formatState(state)}`).join(", ");
  const busyCount = liveNodes.filter(({ run }) => run !== null).length;
  return machines.length === 0 ? "No machine has registered" : `${formatQuantity(machines.length, "machine")}: ${states}; ${busyCount} of ${formatQuantity(liveNodes.length, "live node")} busy`;
}

function listCells({ nodes, state }: Machine, runNames: Map<string, string>): string[] {
  const runs = new Set(nodes.flatMap(({ run }) => (run === null ? [] : [runNames.get(run) || run])));
  const diskText = state === "unreachable" ? "" : formatBytes(Math.min(...nodes.map((node) => node.available_disk_bytes)));
  const nodeText = nodes.map((node) => (node.state === state ? node.id : `${node.id} (${formatState(node.state)})`)).join(", ");
  return [nodes[0].host, nodes[0].zone ?? "", nodeText, state, diskText, [...runs].join("; ")];
}

function makeRow([host, zone, nodes, state, ...others]: string[]): HTMLElement {
  const row = makeElement("tr");
  const stateCell = makeElement("td", "state", formatState(state));
  stateCell.dataset.state = state;
  row.append(...[host, zone, nodes].map((text) => makeElement("td", "", text)), stateCell, ...others.map((text) => makeElement("td", "", text)));
  return row;
}

export function showMachines(store: Store, status: Status): void {
  const details = getElement<HTMLDetailsElement>("machines");
  const health = getElement<HTMLElement>("health");
  if (!store.is_cluster) {
    details.replaceChildren(health);
    details.inert = true;
    health.style.display = "block";
    return setText(health, `Runs compute on this machine, which has ${formatBytes(status.available_disk_bytes ?? 0)} free for them`);
  }
  const machines = listMachines(status.nodes);
  setText(health, describeHealth(machines));
  health.className = "state";
  health.dataset.state = machines[0]?.state ?? "unreachable";
  const runNames = new Map(status.runs.map(({ id, name }) => [id, name]));
  const rows = machines.map((machine) => listCells(machine, runNames));
  details.ontoggle = () => {
    if (details.open) updateChildren(details.querySelector("tbody") as HTMLElement, rows, () => rows.map(makeRow));
  };
  details.dispatchEvent(new Event("toggle"));
}
