// Lines that are wider than WebGL's single pixel.

import * as THREE from "three";
import { makeGeometry, METRES_PER_MILLIMETRE } from "./floor_plan";

/** Set before each panel is rendered. `pixelsPerRadian` is in CSS pixels. */
export const screenUniforms = { pixelsPerRadian: { value: 1 }, pixelRatio: { value: 1 } };

export function makeRibbonMaterial(color: THREE.Color, widthPx: number, opacity = 1): THREE.ShaderMaterial {
  return new THREE.ShaderMaterial({
    uniforms: { ...screenUniforms, color: { value: color }, widthPx: { value: widthPx }, opacity: { value: opacity } },
    transparent: true,
    depthTest: false,
    side: THREE.DoubleSide,
    vertexShader: `
      uniform float pixelsPerRadian;
      uniform float widthPx;
      attribute vec2 offset;
      void main() {
        float depth = -(modelViewMatrix * vec4(position, 1.0)).z;
        vec3 corner = position + vec3(offset * 0.5 * widthPx * depth / pixelsPerRadian, 0.0);
        gl_Position = projectionMatrix * modelViewMatrix * vec4(corner, 1.0);
      }`,
    fragmentShader: `
      uniform vec3 color;
      uniform float opacity;
      void main() { gl_FragColor = vec4(color, opacity); }`,
  });
}

/** For the corners of a segment's two triangles: which end, and which side. */
const CORNERS = [[0, -1], [1, -1], [1, 1], [0, -1], [1, 1], [0, 1]];

/** Each of `lines` is x, y, z, x, y, z, ... in millimetres. */
export function buildRibbons(lines: number[][], material: THREE.ShaderMaterial, renderOrder: number): THREE.Mesh {
  const positions: number[] = [];
  const offsets: number[] = [];
  for (const line of lines) {
    for (let start = 0; start + 3 < line.length; start += 3) {
      const [deltaX, deltaY] = [line[start + 3] - line[start], line[start + 4] - line[start + 1]];
      const length = Math.hypot(deltaX, deltaY) || 1;
      for (const [end, side] of CORNERS) {
        for (let axis = 0; axis < 3; ++axis) positions.push(line[start + 3 * end + axis] * METRES_PER_MILLIMETRE);
        offsets.push((-side * deltaY) / length, (side * deltaX) / length);
      }
    }
  }
  const geometry = makeGeometry(positions);
  geometry.setAttribute("offset", new THREE.BufferAttribute(Float32Array.from(offsets), 2));
  return Object.assign(new THREE.Mesh(geometry, material), { frustumCulled: false, renderOrder });
}
