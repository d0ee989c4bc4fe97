// The files that the user has chosen or dropped, and which of them is the scenario.

export interface ScenarioFile {
  /** With slashes, from the directory in which the user chose it. */
  path: string;
  file: File;
}

/** Beyond this, a dropped directory is not searched further. The server has a lower limit for what is uploaded. */
const MAX_LISTED_FILE_COUNT = 20_000;
const MAX_INSPECTED_FILE_COUNT = 50;
const MAX_INSPECTED_BYTES = 1 << 20;

function getBaseName(path: string): string {
  return path.slice(path.lastIndexOf("/") + 1);
}

async function addEntryFiles(entry: FileSystemEntry, files: ScenarioFile[]): Promise<void> {
  if (entry.name.startsWith(".")) return;
  if (files.length >= MAX_LISTED_FILE_COUNT) throw new Error(`the directory has more than ${MAX_LISTED_FILE_COUNT} files; drop only the scenario's`);
  if (entry.isFile) {
    const file = await new Promise<File>((resolve, reject) => (entry as FileSystemFileEntry).file(resolve, reject));
    files.push({ path: entry.fullPath.slice(1), file });
    return;
  }
  const reader = (entry as FileSystemDirectoryEntry).createReader();
  // Each call returns a part of the entries.
  for (let children; (children = await new Promise<FileSystemEntry[]>((resolve, reject) => reader.readEntries(resolve, reject))).length > 0; ) {
    for (const child of children) await addEntryFiles(child, files);
  }
}

/** Must be called during the drop event, after which the browser empties `items`. */
export async function listDroppedFiles({ items }: DataTransfer): Promise<ScenarioFile[]> {
  const files: ScenarioFile[] = [];
  for (const entry of Array.from(items, (item) => item.webkitGetAsEntry())) {
    if (entry) await addEntryFiles(entry, files);
  }
  return files;
}

export function listChosenFiles(input: HTMLInputElement): ScenarioFile[] {
  return Array.from(input.files ?? [], (file) => ({ path: file.webkitRelativePath || file.name, file }));
}

/** Omits hidden files, and the output directories of runs and clusters, which often lie beside a scenario. */
export function selectInputFiles(files: ScenarioFile[]): ScenarioFile[] {
  const outputDirectories = new Set(files.flatMap(({ path }) => /^(.+\/)(?:catalog\.bin|cluster\.json)$/.exec(path)?.[1] ?? []));
  const isOutput = (path: string): boolean => [...path.matchAll(/\//g)].some(({ index }) => outputDirectories.has(path.slice(0, index + 1)));
  return files.filter(({ path }) => !/(^|\/)\./.test(path) && !isOutput(path));
}

/** The paths that may be scenarios. The likeliest is first: one that no other names, in YAML, near the top. */
export async function listScenarioPaths(files: ScenarioFile[]): Promise<string[]> {
  const getRank = (path: string): number => 2 * path.split("/").length + Number(/\.json$/i.test(path));
  const candidates = (files.length === 1 ? files : files.filter(({ path }) => /\.(ya?ml|json)$/i.test(path))).sort((a, b) => getRank(a.path) - getRank(b.path) || a.path.localeCompare(b.path));
  const texts = await Promise.all(candidates.slice(0, MAX_INSPECTED_FILE_COUNT).map(({ file }) => file.slice(0, MAX_INSPECTED_BYTES).text()));
  const paths = candidates.map(({ path }) => path);
  const namedPaths = paths.slice(0, MAX_INSPECTED_FILE_COUNT).filter((path, index) => texts.some((text, otherIndex) => otherIndex !== index && text.includes(getBaseName(path))));
  return [...paths.filter((path) => !namedPaths.includes(path)), ...namedPaths];
}
