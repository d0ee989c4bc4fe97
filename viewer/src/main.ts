// The entry point of the viewer's page.

import { addViewerTools } from "./console/viewer_tools";
import { showError } from "./dom";
import { listRuns } from "./run_list";
import { ViewedRun } from "./viewed_run";
import { Viewer } from "./viewer";

async function startViewer(): Promise<void> {
  const entries = await listRuns();
  await addViewerTools(entries);
  const runs = await Promise.all(entries.filter(({ error }) => !error).map(ViewedRun.openRun));
  if (runs.length === 0) return;
  const viewer = new Viewer(runs);
  await Promise.all([viewer.runRenderLoop(), viewer.runLoadLoop(), ...runs.map((_, index) => viewer.runPollLoop(index))]);
}

startViewer().catch(showError);
