// Fills polygons by a sweep over y. Ear clipping takes time in holes times vertices, which is seconds for a city's streets.

/** x, y, z */
type Point = number[];

interface Edge {
  lower: Point;
  upper: Point;
  /** While this is the left side of an open trapezoid: its right side, and its least y. */
  right: Edge | null;
  startY: number;
}

/** The edges with a vertex at one y. */
interface Events {
  ending: Edge[];
  starting: Edge[];
}

function interpolate({ lower, upper }: Edge, y: number, axis: number): number {
  return lower[axis] + ((upper[axis] - lower[axis]) * (y - lower[1])) / (upper[1] - lower[1]);
}

/** Both edges span `y`, and do not cross above it. */
function isLeftOf(edge: Edge, other: Edge, y: number): boolean {
  const middleY = (y + Math.min(edge.upper[1], other.upper[1])) / 2;
  return interpolate(edge, middleY, 0) < interpolate(other, middleY, 0);
}

/** Passes the corners of triangles that cover the inside of `rings`, by the even-odd rule, to `addCorner`. */
export function fillRings(rings: Point[][], addCorner: (point: Point) => void): void {
  const eventsByY = new Map<number, Events>();
  const getEvents = (y: number): Events => {
    const events = eventsByY.get(y) ?? { ending: [], starting: [] };
    eventsByY.set(y, events);
    return events;
  };
  for (const ring of rings) {
    ring.forEach((point, index) => {
      const next = ring[(index + 1) % ring.length];
      if (point[1] === next[1]) return;
      const edge: Edge = { lower: point[1] < next[1] ? point : next, upper: point[1] < next[1] ? next : point, right: null, startY: 0 };
      getEvents(edge.lower[1]).starting.push(edge);
      getEvents(edge.upper[1]).ending.push(edge);
    });
  }
  const closeTrapezoid = (left: Edge, endY: number): void => {
    const { right, startY } = left;
    if (!right) return;
    for (const [edge, y] of [[left, startY], [right, startY], [right, endY], [left, startY], [right, endY], [left, endY]] as const) addCorner([interpolate(edge, y, 0), y, interpolate(edge, y, 2)]);
    left.right = null;
  };
  /** From left to right. The inside is between those at an even index and their successors. */
  const edges: Edge[] = [];
  for (const [y, { ending, starting }] of [...eventsByY].sort((a, b) => a[0] - b[0])) {
    // The numbers of edges at either end of the list that keep their neighbours.
    let [headCount, tailCount] = [Infinity, Infinity];
    const spliceEdges = (index: number, removedCount: number, ...added: Edge[]): void => {
      [headCount, tailCount] = [Math.min(headCount, index), Math.min(tailCount, edges.length - index - removedCount)];
      edges.splice(index, removedCount, ...added);
    };
    for (const edge of ending) {
      closeTrapezoid(edge, y);
      spliceEdges(edges.indexOf(edge), 1);
    }
    for (const edge of starting) {
      let [low, high] = [0, edges.length];
      while (low < high) {
        const middle = (low + high) >> 1;
        [low, high] = isLeftOf(edges[middle], edge, y) ? [middle + 1, high] : [low, middle];
      }
      spliceEdges(low, 0, edge);
    }
    for (let index = headCount - (headCount % 2); index < Math.min(edges.length, edges.length - tailCount + 1); index += 2) {
      const [left, right] = [edges[index], edges[index + 1]];
      if (left.right === right) continue;
      closeTrapezoid(left, y);
      closeTrapezoid(right, y);
      Object.assign(left, { right, startY: y });
    }
  }
}
