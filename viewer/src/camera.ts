// The camera that all panels share.

import * as THREE from "three";
import { OrbitControls } from "three-examples/controls/OrbitControls";
import { METRES_PER_MILLIMETRE } from "./floor_plan";
import type { Box } from "./run_client";

const FIELD_OF_VIEW_DEGREES = 40;
/** Agents are loaded up to this many camera distances, and at least MIN_AGENT_RANGE metres, from the target. */
const AGENT_RANGE_FACTOR = 2;
const MIN_AGENT_RANGE = 150;

/** In degrees: clockwise from north, and from straight down. */
export interface Orientation {
  bearing: number;
  tilt: number;
}

export class MapCamera {
  readonly camera = new THREE.PerspectiveCamera(FIELD_OF_VIEW_DEGREES);
  readonly controls: OrbitControls;

  constructor(element: HTMLElement, target: THREE.Vector3, distance: number, { bearing, tilt }: Orientation) {
    const direction = new THREE.Vector3(0, 0, 1)
      .applyAxisAngle(new THREE.Vector3(1, 0, 0), THREE.Math.degToRad(Math.max(tilt, 0.01)))
      .applyAxisAngle(new THREE.Vector3(0, 0, -1), THREE.Math.degToRad(bearing));
    this.camera.up.set(0, 0, 1);
    this.camera.position.copy(target).addScaledVector(direction, distance);
    this.controls = new OrbitControls(this.camera, element);
    this.controls.target.copy(target);
    this.controls.mouseButtons = { LEFT: THREE.MOUSE.PAN, MIDDLE: THREE.MOUSE.DOLLY, RIGHT: THREE.MOUSE.ROTATE };
    this.controls.zoomSpeed = 3;
    this.controls.minDistance = 3;
    this.controls.maxPolarAngle = 0.48 * Math.PI;
    this.controls.addEventListener("change", () => {
      this.camera.near = this.getDistance() / 50;
      this.camera.far = this.getDistance() * 50;
    });
    this.controls.update();
  }

  /** From the target, in metres. */
  getDistance(): number {
    return this.camera.position.distanceTo(this.controls.target);
  }

  getOrientation(): Orientation {
    const { x, y, z } = this.controls.target.clone().sub(this.camera.position);
    return { bearing: THREE.Math.radToDeg(Math.atan2(x, y)), tilt: THREE.Math.radToDeg(Math.atan2(Math.hypot(x, y), -z)) };
  }

  /** The part of the view near the target, rounded so that small moves keep it, and whether that is all of the view. */
  getAgentBox(bounds: Box): { box: Box; coversView: boolean } {
    const range = Math.max(MIN_AGENT_RANGE, AGENT_RANGE_FACTOR * this.getDistance());
    const view = this.measureView(new THREE.Box3().setFromArray(bounds.map((value) => value * METRES_PER_MILLIMETRE)));
    const surroundings = new THREE.Box3().setFromCenterAndSize(this.controls.target, new THREE.Vector3(2 * range, 2 * range, Infinity));
    const { min, max } = view.clone().intersect(surroundings);
    const step = 2 ** Math.floor(Math.log2(range / 8 / METRES_PER_MILLIMETRE));
    const roundDown = (value: number): number => Math.floor(value / METRES_PER_MILLIMETRE / step) * step;
    const box: Box = [roundDown(min.x), roundDown(min.y), bounds[2], roundDown(max.x) + step, roundDown(max.y) + step, bounds[5]];
    return { box: box.every(Number.isFinite) ? box : [0, 0, 0, 0, 0, 0], coversView: view.isEmpty() || surroundings.containsBox(view) };
  }

  /** Contains everything of `world` that is on the screen: each edge of the frustum, down to the lowest elevation. */
  private measureView(world: THREE.Box3): THREE.Box3 {
    const { position } = this.camera;
    this.camera.updateMatrixWorld();
    const view = new THREE.Box3().expandByPoint(position);
    for (const [x, y] of [[-1, -1], [-1, 1], [1, -1], [1, 1]]) {
      const edge = new THREE.Vector3(x, y, 1).unproject(this.camera).sub(position);
      const fraction = edge.z < 0 ? THREE.Math.clamp((world.min.z - position.z) / edge.z, 0, 1) : 1;
      view.expandByPoint(edge.multiplyScalar(fraction).add(position));
    }
    [view.min.z, view.max.z] = [world.min.z, world.max.z];
    return view.intersect(world);
  }

  moveToTarget(target: THREE.Vector3, distance: number): void {
    this.camera.position.sub(this.controls.target).setLength(distance).add(target);
    this.controls.target.copy(target);
    this.controls.update();
  }

  moveToElevation(elevation: number): void {
    this.camera.position.z += elevation - this.controls.target.z;
    this.controls.target.z = elevation;
    this.controls.update();
  }
}
