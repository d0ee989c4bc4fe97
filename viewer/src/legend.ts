// The meaning of the colours, for what the runs have.

import * as THREE from "three";
import { AGENT_CLASSES, DENSITY_CLASSES } from "./crowd";
import { getElement, makeElement } from "./dom";
import { CLOSED_COLOR, OUTLINE_COLORS, SERVICE_COLOR } from "./floor_plan";
import type { FrameRequest } from "./frame";
import type { Shape } from "./run_client";
import { TRAFFIC_CLASSES } from "./traffic";
import type { ViewedRun } from "./viewed_run";

const KEY_LABELS: [Shape["kind"], string][] = [
  ["exit", "exit"],
  ["door", "door"],
  ["connector", "stairs, escalator or ramp"],
  ["zone", "zone"],
  ["evacuation_zone", "evacuation zone (filled once ordered out)"],
  ["road", "road"],
  ["measured_line", "measured line"],
  ["measured_area", "measured area"],
];

function showEntries(id: string, entries: { color: THREE.Color; label: string }[]): void {
  const elements = entries.map(({ color, label }) => {
    const element = makeElement("span", "", label);
    element.style.borderColor = color.getStyle();
    return element;
  });
  getElement(id).replaceChildren(...elements);
}

export function showShapeKey(runs: ViewedRun[]): void {
  const kinds = new Set(runs.flatMap(({ catalog }) => catalog.shapes.map(({ kind }) => kind)));
  const entries = KEY_LABELS.filter(([kind]) => kinds.has(kind)).map(([kind, label]) => ({ label, color: new THREE.Color(OUTLINE_COLORS[kind]) }));
  if (runs.some(({ catalog }) => catalog.services.length > 0)) entries.push({ label: "bus, stop, lift, or train at its platform", color: SERVICE_COLOR });
  showEntries("key", [...entries, { label: "closed or full", color: new THREE.Color(CLOSED_COLOR) }]);
}

export function showLegend(runs: ViewedRun[], { box, hasDensity }: FrameRequest): void {
  const hasRoads = runs.some(({ roads }) => roads.length > 0);
  const hazards = new Map(runs.flatMap((run) => run.hazards.map(({ info, color }) => [info.id, { color, label: `${info.id} (hatched: later)` }] as const)));
  showEntries("legend", [
    ...(box ? AGENT_CLASSES.filter(({ label }) => hasRoads || !label.includes("vehicle")) : []),
    ...(hasRoads ? TRAFFIC_CLASSES.slice(box ? 1 : 0) : []),
    ...(hasDensity ? DENSITY_CLASSES : []),
    ...hazards.values(),
  ]);
}
