// The cells that hazards have reached. A texture holds the arrival times, so a tick costs one uniform.

import * as THREE from "three";
import type { Floor } from "./floor";
import { METRES_PER_MILLIMETRE } from "./floor_plan";
import { formatTime, TICKS_PER_SECOND } from "./format";
import type { RunClient } from "./run_client";

/** An entry of the route `hazards` (docs/viewer.md). */
interface HazardInfo {
  id: string;
  elevations_mm: number[];
  origin: [number, number];
  cell_size_mm: number;
  column_count: number;
  row_count: number;
}

const COLORS = [0x2f7df6, 0xff7a1a, 0xb06cf0, 0x9ccc3d];
/** An arrival has three bytes in the texture, which a float holds exactly. */
const NO_ARRIVAL_SECONDS = 2 ** 24 - 1;

function makeMaterial(arrivalSeconds: Uint32Array, { column_count, row_count }: HazardInfo, color: THREE.Color): THREE.ShaderMaterial {
  const texture = new THREE.DataTexture(new Uint8Array(arrivalSeconds.buffer), column_count, row_count, THREE.RGBAFormat);
  texture.needsUpdate = true;
  return new THREE.ShaderMaterial({
    uniforms: { arrivals: { value: texture }, color: { value: color }, seconds: { value: 0 } },
    transparent: true,
    depthTest: false,
    side: THREE.DoubleSide,
    vertexShader: `
      varying vec2 cell;
      void main() {
        cell = uv;
        gl_Position = projectionMatrix * modelViewMatrix * vec4(position, 1.0);
      }`,
    fragmentShader: `
      uniform sampler2D arrivals;
      uniform vec3 color;
      uniform float seconds;
      varying vec2 cell;
      void main() {
        float arrival = dot(floor(texture2D(arrivals, cell).rgb * 255.0 + 0.5), vec3(1.0, 256.0, 65536.0));
        bool isStripe = mod(gl_FragCoord.x + gl_FragCoord.y, 10.0) < 1.5;
        if (arrival >= ${NO_ARRIVAL_SECONDS}.0 || (arrival > seconds && !isStripe)) discard;
        gl_FragColor = vec4(color, arrival > seconds ? 0.3 : 0.45);
      }`,
  });
}

export class Hazard {
  readonly color: THREE.Color;
  private readonly material: THREE.ShaderMaterial;
  private readonly firstArrivalSeconds: number;

  /** `arrivalSeconds` has a value for each cell, row by row. */
  constructor(readonly info: HazardInfo, arrivalSeconds: Uint32Array, index: number) {
    const clampedSeconds = arrivalSeconds.map((seconds) => Math.min(seconds, NO_ARRIVAL_SECONDS));
    this.color = new THREE.Color(COLORS[index % COLORS.length]);
    this.material = makeMaterial(clampedSeconds, info, this.color);
    this.firstArrivalSeconds = clampedSeconds.reduce((first, seconds) => Math.min(first, seconds), NO_ARRIVAL_SECONDS);
  }

  describeState(tick: number): string {
    if (this.firstArrivalSeconds === NO_ARRIVAL_SECONDS) return `${this.info.id} does not arrive`;
    const firstTick = this.firstArrivalSeconds * TICKS_PER_SECOND;
    return `${this.info.id} ${tick < firstTick ? "arrives" : "arrived"} at ${formatTime(firstTick)}`;
  }

  /** Of all floors it draws one, since translucent layers would add up to an opaque one. */
  buildCells(floor: Floor, tick: number): THREE.Object3D {
    const { origin, cell_size_mm: cellSize, column_count, row_count, elevations_mm: elevations } = this.info;
    const elevation = floor.elevation ?? elevations.reduce((nearest, other) => (Math.abs(other) < Math.abs(nearest) ? other : nearest), Infinity);
    if (!elevations.includes(elevation)) return new THREE.Group();
    const [width, height] = [column_count * cellSize, row_count * cellSize];
    const mesh = new THREE.Mesh(new THREE.PlaneBufferGeometry(width * METRES_PER_MILLIMETRE, height * METRES_PER_MILLIMETRE), this.material);
    mesh.position.set(origin[0] + width / 2, origin[1] + height / 2, elevation).multiplyScalar(METRES_PER_MILLIMETRE);
    mesh.renderOrder = 0.25;
    // The material is shared with the frame that is on the screen while this one is loaded.
    mesh.onBeforeRender = () => (this.material.uniforms.seconds.value = Math.floor(tick / TICKS_PER_SECOND));
    return mesh;
  }
}

export async function fetchHazards(client: RunClient): Promise<Hazard[]> {
  const infos = await client.fetchJson<HazardInfo[]>("/hazards");
  if (infos.length === 0) return [];
  const arrivals = new Uint32Array(await client.fetchBytes("/hazard-arrivals.bin"));
  let offset = 0;
  return infos.map((info, index) => new Hazard(info, arrivals.subarray(offset, (offset += info.column_count * info.row_count)), index));
}
