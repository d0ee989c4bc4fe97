// The runs that the page shows.

import { RunClient } from "./run_client";

export interface ListedRun {
  id: string;
  label: string;
  changes: string;
  /** In place of `label` and `changes`, if the run cannot be read. */
  error?: string;
}

export function listRuns(): Promise<ListedRun[]> {
  return new RunClient("/runs").fetchJson<ListedRun[]>(location.search);
}
