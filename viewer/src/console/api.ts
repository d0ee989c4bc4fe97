// The routes under /console (docs/console.md).

export interface Store {
  location: string;
  is_cluster: boolean;
  user: string;
  is_read_only: boolean;
}

export interface Run {
  id: string;
  location: string;
  name: string;
  owner: string;
  state: "queued" | "running" | "waiting" | "recovering" | "finished" | "cancelled" | "failed" | "stopped" | "unreadable";
  note: string;
  submit_unix_time_us: number;
  committed_tick_count: number | null;
  is_changeable: boolean;
}

export interface ClusterNode {
  id: number;
  host: string;
  zone: string | null;
  state: string;
  available_disk_bytes: number;
  run: string | null;
}

export interface Status {
  runs: Run[];
  nodes: ClusterNode[];
  warnings: string[];
  available_disk_bytes: number | null;
}

export interface Progress {
  changes: string;
  seed: string;
  committed_tick_count: number;
  /** These are absent without a committed tick. */
  description?: string;
  end_reason?: string | null;
  agent_count?: number;
  removal_count?: number;
  expected_end?: { tick: number; remaining_seconds: number };
}

export interface Job {
  id: number;
  name: string;
  state: "preparing" | "started" | "failed";
  run: string | null;
  warnings: string[];
  error: string;
}

export interface VariantEvent {
  action: "close" | "open";
  id: string;
  /** In seconds. */
  time: number;
}

const JOB_POLL_INTERVAL_MS = 150;

/** Sends a file as it is, and any other body as JSON. Throws the server's message. */
export async function sendRequest<Result>(method: string, route: string, body?: object, signal?: AbortSignal): Promise<Result> {
  const response = await fetch(`/console/${route}`, { method, body: body instanceof Blob ? body : JSON.stringify(body), signal });
  const result = await response.json();
  if (!response.ok) throw new Error(result.error);
  return result;
}

export function waitFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Returns the ID of the job's run. A failed job leaves the list, and its error is thrown. */
export async function waitForRun(jobId: number, signal?: AbortSignal): Promise<string> {
  for (; ; await waitFor(JOB_POLL_INTERVAL_MS)) {
    const job = (await sendRequest<Job[]>("GET", "jobs", undefined, signal)).find(({ id }) => id === jobId);
    if (!job) throw new Error("the submission was cancelled");
    if (job.run !== null) return job.run;
    if (job.state === "preparing") continue;
    await sendRequest("DELETE", `jobs/${jobId}`);
    throw new Error(job.error);
  }
}

export function getViewerUrl(runIds: string[]): string {
  return `/viewer?runs=${runIds.join(",")}`;
}

/** Of the report of one run, or of the comparison of two. */
export function getReportUrl([runId, otherId]: string[]): string {
  return `/console/runs/${runId}/${otherId === undefined ? "report" : `comparison/${otherId}`}`;
}
