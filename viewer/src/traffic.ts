// The roads that have vehicles, and their queues.

import * as THREE from "three";
import { makeClass } from "./crowd";
import type { Floor } from "./floor";
import { formatCount, formatQuantity } from "./format";
import { buildRibbons, makeRibbonMaterial } from "./ribbons";
import type { Shape } from "./run_client";

/** By the vehicles that queue on a road or wait to enter it, in its worse direction. */
export const TRAFFIC_CLASSES = [
  makeClass(2, 0xffffff, "road with traffic"),
  makeClass(10, 0xf2a6c4, "queue of up to 10 vehicles"),
  makeClass(50, 0xe8608f, "50"),
  makeClass(Infinity, 0xc41e5c, "longer"),
];
const WIDTHS_PX = [1, 2.5, 4, 6];
/** Where each vehicle is drawn, the road is a wide, faint background. */
const makeMaterials = (addedWidthPx: number, opacity: number): THREE.ShaderMaterial[] =>
  TRAFFIC_CLASSES.map(({ color }, index) => makeRibbonMaterial(color, WIDTHS_PX[index] + addedWidthPx, opacity));
const MATERIALS = { alone: makeMaterials(0, 1), belowVehicles: makeMaterials(6, 0.35) };
const LISTED_QUEUE_COUNT = 5;
const METRES_PER_CENTIMETRE = 0.01;

/** The indices of the 32-bit fields of a road sample (docs/http-api.md). */
const SAMPLE = { size: 6, directedRoad: 0, vehicleCount: 1, speedSum: 2, queuedCount: 3, waitingCount: 5 };

/** The road samples of one tick. */
export class Traffic {
  private readonly values: Uint32Array;
  /** By the index of a road with vehicles: the queue of its worse direction. */
  private readonly queueLengths = new Map<number, number>();
  /** Of all roads and directions. */
  readonly queuedCount: number = 0;

  /** `roads` are those of the catalog, in order. */
  constructor(readonly tick: number, samples: ArrayBuffer, private readonly roads: Shape[]) {
    this.values = new Uint32Array(samples);
    for (let index = 0; index < this.values.length; index += SAMPLE.size) {
      const road = this.values[index + SAMPLE.directedRoad] >> 1;
      const length = this.values[index + SAMPLE.queuedCount] + this.values[index + SAMPLE.waitingCount];
      this.queueLengths.set(road, Math.max(length, this.queueLengths.get(road) ?? 0));
      this.queuedCount += length;
    }
  }

  /** The longest first. */
  listLongestQueues(): { shape: Shape; length: number }[] {
    return [...this.queueLengths]
      .filter(([, length]) => length > TRAFFIC_CLASSES[0].upperBound)
      .sort((a, b) => b[1] - a[1])
      .slice(0, LISTED_QUEUE_COUNT)
      .map(([road, length]) => ({ shape: this.roads[road], length }));
  }

  /** A line for each direction of `shape` that has vehicles. */
  describeRoad(shape: Shape): string[] {
    const road = this.roads.indexOf(shape);
    const lines: string[] = [];
    for (let index = 0; index < this.values.length; index += SAMPLE.size) {
      if (this.values[index + SAMPLE.directedRoad] >> 1 !== road) continue;
      const sample = this.values.subarray(index);
      const vehicleCount = sample[SAMPLE.vehicleCount];
      const speed = vehicleCount > 0 ? ` at ${((sample[SAMPLE.speedSum] * METRES_PER_CENTIMETRE) / vehicleCount).toFixed(1)} m/s` : "";
      const direction = describeDirection(shape, sample[SAMPLE.directedRoad] % 2 === 1);
      lines.push(`${direction}: ${formatQuantity(vehicleCount, "vehicle")}${speed}, ${formatCount(sample[SAMPLE.queuedCount])} queued, ${formatCount(sample[SAMPLE.waitingCount])} waiting to enter`);
    }
    return lines.length > 0 ? lines : ["no vehicles"];
  }

  buildRoads(floor: Floor, hasVehicles: boolean): THREE.Group {
    const linesByClass = TRAFFIC_CLASSES.map(() => [] as number[][]);
    for (const [road, length] of this.queueLengths) {
      if (floor.hasShape(this.roads[road])) linesByClass[TRAFFIC_CLASSES.findIndex(({ upperBound }) => length <= upperBound)].push(...this.roads[road].rings);
    }
    if (hasVehicles) linesByClass[0] = [];
    // Points have the render order 1. Longer queues are on top of shorter ones.
    const [materials, renderOrder] = hasVehicles ? [MATERIALS.belowVehicles, 0.5] : [MATERIALS.alone, 2];
    return new THREE.Group().add(...linesByClass.map((lines, index) => buildRibbons(lines, materials[index], renderOrder + index / 10)));
  }
}

/** From one end of `road` to the other; the scenario's y axis points north. */
function describeDirection(road: Shape, isBackward: boolean): string {
  const [first, last] = [road.rings[0], road.rings[road.rings.length - 1]];
  const [deltaX, deltaY] = [0, 1].map((axis) => (last[last.length - 3 + axis] - first[axis]) * (isBackward ? -1 : 1));
  if (deltaX === 0 && deltaY === 0) return isBackward ? "backward" : "forward";
  return Math.abs(deltaX) > Math.abs(deltaY) ? (deltaX > 0 ? "eastbound" : "westbound") : deltaY > 0 ? "northbound" : "southbound";
}
