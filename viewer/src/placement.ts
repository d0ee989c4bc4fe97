// Where a run lies in the coordinates that the panels share, which are those of the first run.

import * as THREE from "three";
import { METRES_PER_MILLIMETRE, measureShapes } from "./floor_plan";
import type { Box, Catalog } from "./run_client";

/** Of a run's coordinates in those of the first run: millimetres, and radians counter-clockwise. */
export interface Origin {
  x: number;
  y: number;
  rotation: number;
}

/** In metres. Roads may reach much further than the levels. */
export function measureLevels({ shapes }: Catalog): THREE.Box3 {
  return measureShapes(shapes.filter(({ kind }) => kind === "level"));
}

function makeMatrix({ x, y, rotation }: Origin, scale: number): THREE.Matrix4 {
  return new THREE.Matrix4().makeRotationZ(rotation).setPosition(new THREE.Vector3(x * scale, y * scale, 0));
}

/** The least box of whole millimetres around the transformed `box`. */
function transformBox(box: Box, origin: Origin): Box {
  const { min, max } = new THREE.Box3(new THREE.Vector3().fromArray(box), new THREE.Vector3().fromArray(box, 3)).applyMatrix4(makeMatrix(origin, 1));
  return [...min.floor().toArray(), ...max.ceil().toArray()] as Box;
}

function invertOrigin({ x, y, rotation }: Origin): Origin {
  const offset = new THREE.Vector2(-x, -y).rotateAround(new THREE.Vector2(), -rotation);
  return { x: offset.x, y: offset.y, rotation: -rotation };
}

export class Placement {
  /** Whether the run has no area in common with the first one, and is centred on that instead. */
  readonly isCentered: boolean;
  private readonly origin: Origin;

  constructor(catalog: Catalog, origin: Origin | null, firstCatalog: Catalog) {
    const box = origin && transformBox(catalog.bounds, origin);
    const hasOverlap = box && [0, 1].every((axis) => box[axis] <= firstCatalog.bounds[axis + 3] && box[axis + 3] >= firstCatalog.bounds[axis]);
    const [target, center] = [firstCatalog, catalog].map((item) => measureLevels(item).getCenter(new THREE.Vector3()));
    const { x, y } = target.sub(center).divideScalar(METRES_PER_MILLIMETRE).round();
    this.isCentered = !hasOverlap;
    this.origin = origin && hasOverlap ? origin : { x, y, rotation: 0 };
  }

  convertBoxToShared(box: Box): Box {
    return transformBox(box, this.origin);
  }

  convertBoxToLocal(box: Box): Box {
    return transformBox(box, invertOrigin(this.origin));
  }

  /** `extent` is in metres. */
  convertExtentToShared(extent: THREE.Box3): THREE.Box3 {
    return extent.clone().applyMatrix4(makeMatrix(this.origin, METRES_PER_MILLIMETRE));
  }

  convertCameraToLocal(camera: THREE.PerspectiveCamera): THREE.PerspectiveCamera {
    const matrix = makeMatrix(invertOrigin(this.origin), METRES_PER_MILLIMETRE);
    const result = camera.clone();
    result.position.applyMatrix4(matrix);
    result.quaternion.premultiply(new THREE.Quaternion().setFromRotationMatrix(matrix));
    return result;
  }
}
