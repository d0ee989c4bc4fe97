// The options of Floor and Go to, from all runs.

import { getElement } from "./dom";
import type { Panel } from "./panel";
import type { Shape } from "./run_client";
import { getShapeKey, KIND_NAMES } from "./shapes";

const LOCATION_KINDS: Shape["kind"][] = ["exit", "shuttle", "lift", "connector", "door", "evacuation_zone", "zone", "measured_area", "measured_line"];
/** A scenario with more roads lists only those that close. */
const MAX_LISTED_ROAD_COUNT = 500;

export function fillFloorPicker(picker: HTMLSelectElement, panels: Panel[], selectedValue: string | null): void {
  const catalogs = panels.map(({ run }) => run.catalog);
  for (const elevation of [...new Set(catalogs.flatMap(({ density_grid }) => density_grid.layer_elevations_mm))].sort((a, b) => b - a)) {
    const ids = [...new Set(catalogs.flatMap(({ levels }) => levels.filter((level) => level.elevation_mm === elevation).map(({ id }) => id)))];
    const label = `${elevation / 1000} m: ${ids.slice(0, 2).join(", ")}${ids.length > 2 ? ", …" : ""}`;
    picker.add(new Option(label, String(elevation), false, selectedValue === String(elevation)));
  }
}

export function fillLocationPicker(panels: Panel[], goToShape: (panel: Panel, shape: Shape) => void): void {
  const picker = getElement<HTMLSelectElement>("location");
  const locationsByKey = new Map<string, [Panel, Shape]>();
  const addShapes = (listShapes: (panel: Panel) => Shape[]): void => {
    for (const panel of panels) {
      for (const shape of listShapes(panel)) if (!locationsByKey.has(getShapeKey(shape))) locationsByKey.set(getShapeKey(shape), [panel, shape]);
    }
  };
  for (const kind of LOCATION_KINDS) addShapes(({ run }) => run.catalog.shapes.filter((shape) => shape.kind === kind));
  addShapes(({ run }) => (run.roads.length <= MAX_LISTED_ROAD_COUNT ? run.roads : run.closures.map(({ shape }) => run.catalog.shapes[shape])));
  const locations = [...locationsByKey.values()];
  const options = new DocumentFragment();
  for (const [, { kind, id }] of locations) options.append(new Option(`${id} (${KIND_NAMES[kind]})`));
  picker.append(options);
  picker.onchange = () => {
    if (picker.selectedIndex === 0) return;
    goToShape(...locations[picker.selectedIndex - 1]);
    picker.selectedIndex = 0;
  };
}
