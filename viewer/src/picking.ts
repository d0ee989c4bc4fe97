// Finds the agent or shape under the pointer. Scene coordinates are metres.

import * as THREE from "three";
import { visitAgents } from "./entities";
import type { Floor } from "./floor";
import { METRES_PER_MILLIMETRE } from "./floor_plan";
import type { Shape } from "./run_client";
import { isLine, listOutlines } from "./shapes";

const TOLERANCE_PX = 7;
/** A hit on a kind of an earlier group wins, however near the others are. */
const PASSAGE_KINDS: Shape["kind"][] = ["door", "exit", "connector", "lift"];
const BACKGROUND_KINDS: Shape["kind"][][] = [["shuttle"], ["measured_line"], ["road"], ["measured_area"], ["zone"], ["evacuation_zone"]];

export type Target = { shape: Shape } | { agentId: number; position?: number[] };

export class Picker {
  /** In radians. */
  private readonly tolerance: number;

  constructor(private readonly ray: THREE.Ray, pixelsPerRadian: number, private readonly floor: Floor) {
    this.tolerance = TOLERANCE_PX / pixelsPerRadian;
  }

  /** A passage wins over an agent that is only near the pointer, so that a crowded exit can be selected. */
  findTarget(shapes: Shape[], entities: ArrayBuffer | null): Target | null {
    const agent = entities && this.findAgent(entities);
    if (agent?.isExact) return agent.target;
    return (
      this.findShape(shapes, PASSAGE_KINDS) ??
      agent?.target ??
      BACKGROUND_KINDS.reduce<Target | null>((target, kinds) => target ?? this.findShape(shapes, kinds), null)
    );
  }

  private findAgent(entities: ArrayBuffer): { target: Target; isExact: boolean } | null {
    let nearest: { target: Target; isExact: boolean } | null = null;
    let minAngle = this.tolerance;
    const point = new THREE.Vector3();
    visitAgents(entities, this.floor, ({ id, x, y, z, diameter }) => {
      point.set(x, y, z).multiplyScalar(METRES_PER_MILLIMETRE);
      const angle = (this.ray.distanceToPoint(point) - diameter / 2) / point.distanceTo(this.ray.origin);
      if (angle >= minAngle) return;
      minAngle = angle;
      nearest = { target: { agentId: id, position: [x, y, z] }, isExact: angle <= 0 };
    });
    return nearest;
  }

  private findShape(shapes: Shape[], kinds: Shape["kind"][]): Target | null {
    let nearest: Target | null = null;
    let minAngle = Infinity;
    for (const shape of shapes) {
      if (!kinds.includes(shape.kind) || !this.floor.hasShape(shape)) continue;
      const angle = this.measureAngle(shape);
      // Of nested areas, the inner one has the nearer outline.
      if (angle < minAngle && (angle <= this.tolerance || this.isInside(shape))) [nearest, minAngle] = [{ shape }, angle];
    }
    return nearest;
  }

  /** Between the ray and the nearest point of the outline. */
  private measureAngle(shape: Shape): number {
    const [start, end, nearest] = [new THREE.Vector3(), new THREE.Vector3(), new THREE.Vector3()];
    let minAngle = Infinity;
    for (const line of listOutlines(shape)) {
      for (let index = 0; index + 3 < line.length; index += 3) {
        start.fromArray(line, index).multiplyScalar(METRES_PER_MILLIMETRE);
        end.fromArray(line, index + 3).multiplyScalar(METRES_PER_MILLIMETRE);
        if (start.equals(end)) continue;
        const squaredDistance = this.ray.distanceSqToSegment(start, end, undefined, nearest);
        minAngle = Math.min(minAngle, Math.sqrt(Math.max(squaredDistance, 0)) / nearest.distanceTo(this.ray.origin));
      }
    }
    return minAngle;
  }

  /** An area is horizontal, or a planar connector. */
  private isInside(shape: Shape): boolean {
    if (isLine(shape) || shape.rings.length === 0) return false;
    const [a, b, c] = [0, 3, 6].map((index) => new THREE.Vector3().fromArray(shape.rings[0], index).multiplyScalar(METRES_PER_MILLIMETRE));
    const plane = shape.kind === "connector" ? new THREE.Plane().setFromCoplanarPoints(a, b, c) : new THREE.Plane(new THREE.Vector3(0, 0, 1), -a.z);
    const point = this.ray.intersectPlane(plane, new THREE.Vector3())?.divideScalar(METRES_PER_MILLIMETRE);
    if (!point) return false;
    let crossingCount = 0;
    for (const line of listOutlines(shape)) {
      for (let index = 0; index + 3 < line.length; index += 3) {
        const [x0, y0, , x1, y1] = line.slice(index, index + 5);
        if (y0 > point.y !== y1 > point.y && point.x < x0 + ((point.y - y0) * (x1 - x0)) / (y1 - y0)) ++crossingCount;
      }
    }
    return crossingCount % 2 === 1;
  }
}
