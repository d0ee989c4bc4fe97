// Tells other modules which shape the user has selected, so that they can offer actions on it.

import type { Shape } from "./run_client";

export interface ShapeSelection {
  runId: string;
  /** An exit, door, connector, road, lift or shuttle; for a bus or cabin, that of its service. */
  shape: Shape;
  /** The tick that was shown when the shape was selected, and whether the shape is closed or full in it. */
  tick: number;
  isClosed: boolean;
  /** An empty element of the shape's card, which stays until the selection changes. */
  actions: HTMLElement;
}

/** Receives null when no closable shape is selected any more. */
type SelectionListener = (selection: ShapeSelection | null) => void;

const listeners: SelectionListener[] = [];

export function addSelectionListener(listener: SelectionListener): void {
  listeners.push(listener);
}

export function publishSelection(selection: ShapeSelection | null): void {
  for (const listener of listeners) listener(selection);
}
