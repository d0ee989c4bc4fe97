# A study of Monaco, as a new user

**Problem.** Every command had tests on rooms and on the generated city, but nobody had taken a real town from the map to an
answer. The question: what does it cost to lose the Monte-Carlo station five minutes after a full Stade Louis II is evacuated?

```sh
throng import osm monaco.osm.pbf --output monaco
throng check monaco/scenario.yaml
throng run monaco/scenario.yaml --output baseline
throng fork baseline --tick 3000 --close exit-station-monaco-monte-carlo --output closed
throng compare baseline closed --output comparison.html
throng view baseline closed
throng export baseline --format geojson --every 600 --output baseline.geojson
```

The import has 61,312 agents (12,767 in that stadium), 23 exits and 3.1 km² of streets. The study ran twice, before and after
7046238 changed how crowds spread; the second time on an idle 8-core AMD EPYC.

| | Baseline, 1ae6701 | Closed, 1ae6701 | Baseline, 7046238 | Closed, 7046238 |
| --- | --- | --- | --- | --- |
| Everyone out (s) | 8,752 | 9,680 | 8,737 | 9,668 |
| 95% out (s) | 4,632 | 6,740 | 4,636 | 7,154 |
| The stadium's spectators out (s) | 5,377 | 7,586 | 5,732 | 8,068 |
| Agents through the station; the ferry terminal | 28,996; 786 | 814; 23,880 | 28,996; 786 | 789; 23,881 |
| Peak density (1/m²) | 12.3 | 9.15 | 9.75 | 6.5 |
| Person-hours above 4/m² | 6,830 | 14,022 | 6,305 | 13,128 |

Nobody is trapped or left. The closure sends 23,000 more people along the quay to the ferry terminal, and doubles the time spent
in congestion. The time until everyone is out says little: it belongs to one slow walker from the hills.

Seconds on the idle machine: `import` 1.2, `check` 0.6, `run` 242, `fork` 287, `report` 8.5, `compare` 6.2-9.0, `export` 4.3. The
baseline takes 2.0 GB.

## What got in the way

| Problem | Change |
| --- | --- |
| A map of 11 km has 32 m pixels, so "where" had no answer | Detail maps around the three densest or most changed locations |
| The busiest exit was row 19 of a table that scrolls after 13 | Tables are sorted by count, time or change |
| Nothing showed where an exit ID is, and a misspelt ID got no help | "Go to" in the viewer; `--close` suggests IDs |
| `report` printed HTML to the terminal, and `compare > page.html` wrote a text table | Both write a page, except to a terminal |
| `export --format csv` without a selection ran for three minutes and filled the disk. Its check assumed 20 bytes per position, and a row has about 90 | Upper estimates per format, half of the free space at most, and a running count for selections |
| The flow chart rose at its end. A jam that dissolves late was the wrong guess: the last interval had 2 ticks and one agent | Equal intervals |

## What remains

- At 7046238 routes ignored queues, and the stadium left over one footpath for an hour and a half while parallel streets stayed
  empty. With the diversion of [routing.md](routing.md) (8dbf9fe), its spectators are on three parallel streets at 900 s, and the
  last queue is gone by 5,100 s. They still meet at the station, which the same 28,996 use, and everyone is out at 8,736 s.
- Where streams meet in front of the station, the peak density is above what a crowd survives.
- Cars bound for the station wait until the queue that crosses their road has gone.
- Sparse streets are slow per agent: about 150 ticks/s on 8 cores while most agents are present.

## Other checks of the same kind

| Check | Result |
| --- | --- |
| 135 variants of a YAML, a JSON, a WKT and a GeoJSON file (encodings, line endings, case, stray characters) | None is misread. Each gives the clean file's digest, or an error with its line |
| The systemd units from the .deb, on three containers with their own networks and TLS | Digests equal the reference's, also with one machine's services killed and another rebooted during the run. Debian's own etcd takes port 2379 as soon as it is installed, so the units now use 7403 |
| The archive on a minimal Debian 12 | Runs the demo. With degrees, PROJ printed that it has no database; fixed |

Times of the study on an idle 8-core machine at 7046238, for 61,312 agents and 87,366 ticks: `check` 0.6 s, `run` 242 s, `fork` 287 s,
`report` 8.5 s, `compare` 9.0 s, and a GeoJSON export with `--every 600` 4.3 s.
