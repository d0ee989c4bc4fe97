// The kinds of shapes: their names, and what can be done with them.

import type { Shape } from "./run_client";

export const KIND_NAMES: Record<Shape["kind"], string> = {
  level: "level",
  connector: "connector",
  exit: "exit",
  zone: "zone",
  door: "door",
  road: "road",
  evacuation_zone: "evacuation zone",
  measured_area: "measured area",
  measured_line: "measured line",
  lift: "lift",
  shuttle: "shuttle",
};

export function isLine({ kind }: Shape): boolean {
  return kind === "door" || kind === "road" || kind === "measured_line";
}

export function isClosable({ kind }: Shape): boolean {
  return ["exit", "door", "connector", "road", "lift", "shuttle"].includes(kind);
}

/** Equal for the same object in two runs. */
export function getShapeKey({ kind, id }: Shape): string {
  return `${kind}:${id}`;
}

/** The rings of `shape` as polylines; those of an area end at their first point. */
export function listOutlines(shape: Shape): number[][] {
  return isLine(shape) ? shape.rings : shape.rings.map((ring) => [...ring, ...ring.slice(0, 3)]);
}
