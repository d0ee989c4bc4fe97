// The form with which the user closes or opens the selected shape in a fork of its run.

import { describeError, makeElement } from "../dom";
import { TICKS_PER_SECOND } from "../format";
import type { ShapeSelection } from "../selection";
import { getViewerUrl, sendRequest, type VariantEvent, waitForRun } from "./api";
import { makeButton } from "./elements";

/** By run, the changes that the user has added before selecting the next shape. */
const addedEvents = new Map<string, VariantEvent[]>();

function makeLine(...children: (HTMLElement | string)[]): HTMLElement {
  const line = makeElement("div");
  line.style.cssText = "display: flex; flex-wrap: wrap; gap: 4px 6px; align-items: center; margin-top: 5px";
  line.append(...children);
  return line;
}

/** `event` replaces an earlier change of the same object at the same time. */
function appendEvent(events: VariantEvent[], event: VariantEvent): VariantEvent[] {
  return [...events.filter(({ id, time }) => id !== event.id || time !== event.time), event];
}

/** Shows the variant beside its parent, with the same camera and tick. */
async function runVariant(runId: string, events: VariantEvent[], name: string): Promise<void> {
  const { job } = await sendRequest<{ job: number }>("POST", `runs/${runId}/variants`, { events, name });
  const url = getViewerUrl([runId, await waitForRun(job)]);
  const settings = new URLSearchParams(location.hash.slice(1));
  settings.delete("shape");
  location.assign(`${url}#${settings}`);
}

export function showVariantForm({ runId, shape, tick, isClosed, actions }: ShapeSelection, heading: string): void {
  const action = Object.assign(makeElement("select"), { ariaLabel: "Change" });
  action.append(new Option("Close", "close"), new Option("Open", "open", false, isClosed));
  const time = Object.assign(makeElement("input"), { type: "number", min: "0", step: "0.1", required: true, value: String(tick / TICKS_PER_SECOND), ariaLabel: "Time in seconds" });
  time.style.width = "6em";
  const name = Object.assign(makeElement("input"), { placeholder: "Name (optional)", ariaLabel: "Name of the variant" });
  const submitButton = makeElement("button", "", "Run the variant");
  const message = Object.assign(makeElement("div", "variant-message"), { role: "alert" });
  const list = makeElement("div", "variant-events");
  const form = makeElement("form");

  const listEvents = (): VariantEvent[] => appendEvent(addedEvents.get(runId) ?? [], { action: action.value as VariantEvent["action"], id: shape.id, time: time.valueAsNumber });
  const showEvents = (events: VariantEvent[]): void => {
    addedEvents.set(runId, events);
    const makeRemoveButton = (event: VariantEvent): HTMLElement => makeButton("Remove", () => showEvents(events.filter((other) => other !== event)));
    list.replaceChildren(...events.map((event) => makeLine(`${event.action === "close" ? "Close" : "Open"} ${event.id} at ${event.time} s`, makeRemoveButton(event))));
  };
  const addButton = makeButton("Add another change", () => {
    if (!form.reportValidity()) return;
    showEvents(listEvents());
    message.textContent = "Select the next object on the map.";
  });
  form.onsubmit = (event) => {
    event.preventDefault();
    submitButton.disabled = true;
    message.textContent = "Starting the variant…";
    runVariant(runId, listEvents(), name.value.trim())
      .catch((error) => (message.textContent = describeError(error)))
      .finally(() => (submitButton.disabled = false));
  };
  showEvents(addedEvents.get(runId) ?? []);
  form.append(makeElement("h3", "", heading), list, makeLine(action, "it at", time, "s"), makeLine(name), makeLine(submitButton, addButton), message);
  actions.append(form);
}
