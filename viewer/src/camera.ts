// The camera that all panels share.

import * as THREE from "three";
import { OrbitControls } from "three-examples/controls/OrbitControls";
import { METRES_PER_MILLIMETRE } from "./floor_plan";
import type { Box } from "./run_client";

const FIELD_OF_VIEW_DEGREES = 40;
const INITIAL_DIRECTION = new THREE.Vector3(0, -0.55, 0.835);

export class MapCamera {
  readonly camera = new THREE.PerspectiveCamera(FIELD_OF_VIEW_DEGREES);
  readonly controls: OrbitControls;

  constructor(element: HTMLElement, target: THREE.Vector3, distance: number) {
    this.camera.up.set(0, 0, 1);
    this.camera.position.copy(target).addScaledVector(INITIAL_DIRECTION, distance);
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

  /** A box around the target that covers the view unless it is very oblique; rounded, so that small moves keep it. */
  getVisibleBox(bounds: Box): Box {
    const halfSide = (this.getDistance() * Math.max(0.6, 0.45 * this.camera.aspect)) / METRES_PER_MILLIMETRE;
    const step = 2 ** Math.floor(Math.log2(halfSide / 4));
    const [x, y] = this.controls.target.toArray().map((value) => value / METRES_PER_MILLIMETRE);
    const roundDown = (value: number): number => Math.floor(value / step) * step;
    return [roundDown(x - halfSide), roundDown(y - halfSide), bounds[2], roundDown(x + halfSide) + step, roundDown(y + halfSide) + step, bounds[5]];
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
