// The notices of submissions that are being prepared, have failed, or have warnings.

import { getElement, makeElement } from "../dom";
import { type Job, sendRequest } from "./api";
import { makeButton, reportFailure, updateChildren } from "./elements";

function describeJob({ name, state, warnings, error }: Job): string {
  if (state === "preparing") return `Preparing ${name}…`;
  return state === "failed" ? `${name} has failed:\n${error}` : `${name} has started, with warnings:\n${warnings.join("\n")}`;
}

export function showJobs(jobs: Job[], onChange: () => void): void {
  const shownJobs = jobs.filter(({ state, warnings }) => state !== "started" || warnings.length > 0);
  const makeNotice = (job: Job): HTMLElement => {
    const notice = makeElement("div", `notice ${job.state}`);
    const dismissJob = (): Promise<void> => reportFailure(`dismiss ${job.name}`, sendRequest("DELETE", `jobs/${job.id}`)).then(onChange);
    notice.append(makeElement("span", "", describeJob(job)), makeButton(job.state === "preparing" ? "Cancel" : "Dismiss", dismissJob));
    return notice;
  };
  updateChildren(getElement("jobs"), shownJobs, () => shownJobs.map(makeNotice));
}
