# A stadium of 5,712 spectators empties onto a forecourt. Some walk to two streets; the others pass eight ticket gates,
# and take the stairs down to a train. Wheelchair users take a lift. docs/transit.md compares it with a hand calculation.
name: stadium-station
seed: 1

levels:
  - id: ground  # the stands, the forecourt, two streets and the ticket hall; then the openings between them
    walkable: >-
      MULTIPOLYGON (
        ((0 0, 60 0, 60 60, 0 60, 0 0)), ((62 -20, 120 -20, 120 80, 62 80, 62 -20)),
        ((85 80, 95 80, 95 110, 85 110, 85 80)), ((85 -50, 95 -50, 95 -20, 85 -20, 85 -50)),
        ((122 18, 140 18, 140 42, 122 42, 122 18)), ((60 6, 62 6, 62 9, 60 9, 60 6)),
        ((60 21, 62 21, 62 24, 60 24, 60 21)), ((60 36, 62 36, 62 39, 60 39, 60 36)),
        ((60 51, 62 51, 62 54, 60 54, 60 51)), ((120 22.5, 122 22.5, 122 23.5, 120 23.5, 120 22.5)),
        ((120 24.5, 122 24.5, 122 25.5, 120 25.5, 120 24.5)), ((120 26.5, 122 26.5, 122 27.5, 120 27.5, 120 26.5)),
        ((120 28.5, 122 28.5, 122 29.5, 120 29.5, 120 28.5)), ((120 30.5, 122 30.5, 122 31.5, 120 31.5, 120 30.5)),
        ((120 32.5, 122 32.5, 122 33.5, 120 33.5, 120 32.5)), ((120 34.5, 122 34.5, 122 35.5, 120 35.5, 120 34.5)),
        ((120 36.5, 122 36.5, 122 37.5, 120 37.5, 120 36.5)))
  - {id: platform, elevation: -6, walkable: "POLYGON ((152 -30, 162 -30, 162 90, 152 90, 152 -30))"}
  - {id: back-street, walkable: "POLYGON ((152 102, 162 102, 162 110, 152 110, 152 102))"}
connectors:
  - {id: south-stairs, kind: stairs, from: {level: ground, edge: [[140, 19], [140, 22]]}, to: {level: platform, edge: [[152, 19], [152, 22]]}}
  - {id: north-stairs, kind: stairs, from: {level: ground, edge: [[140, 38], [140, 41]]}, to: {level: platform, edge: [[152, 38], [152, 41]]}}
  - {id: escalator, kind: escalator, from: {level: platform, edge: [[153, 90], [154, 90]]}, to: {level: back-street, edge: [[153, 102], [154, 102]]}}
  - {id: lift, kind: lift, capacity: 2, travel_time: 15, dwell: 15,
     from: {level: ground, edge: [[120, 70], [120, 71.5]]}, to: {level: platform, edge: [[152, 70], [152, 71.5]]}}
doors:
  - {id: stadium-gate-1, level: ground, line: [[61, 6], [61, 9]], flow_limit: 1.33}
  - {id: stadium-gate-2, level: ground, line: [[61, 21], [61, 24]], flow_limit: 1.33}
  - {id: stadium-gate-3, level: ground, line: [[61, 36], [61, 39]], flow_limit: 1.33}
  - {id: stadium-gate-4, level: ground, line: [[61, 51], [61, 54]], flow_limit: 1.33}
  # 25 persons a minute each
  - {id: ticket-gate-1, level: ground, line: [[121, 22.5], [121, 23.5]], flow_limit: 0.42}
  - {id: ticket-gate-2, level: ground, line: [[121, 24.5], [121, 25.5]], flow_limit: 0.42}
  - {id: ticket-gate-3, level: ground, line: [[121, 26.5], [121, 27.5]], flow_limit: 0.42}
  - {id: ticket-gate-4, level: ground, line: [[121, 28.5], [121, 29.5]], flow_limit: 0.42}
  - {id: ticket-gate-5, level: ground, line: [[121, 30.5], [121, 31.5]], flow_limit: 0.42}
  - {id: ticket-gate-6, level: ground, line: [[121, 32.5], [121, 33.5]], flow_limit: 0.42}
  - {id: ticket-gate-7, level: ground, line: [[121, 34.5], [121, 35.5]], flow_limit: 0.42}
  - {id: ticket-gate-8, level: ground, line: [[121, 36.5], [121, 37.5]], flow_limit: 0.42}
exits:
  - {id: north-street, level: ground, area: "POLYGON ((85 108, 95 108, 95 110, 85 110, 85 108))"}
  - {id: south-street, level: ground, area: "POLYGON ((85 -50, 95 -50, 95 -48, 85 -48, 85 -50))"}
  - {id: station-exit, level: back-street, area: "POLYGON ((152 108, 162 108, 162 110, 152 110, 152 108))"}
  - id: line-1
    level: platform
    capacity: 500
    timetable: {start: 180, headway: 180, dwell: 60}
    area: >-  # ten doors of 1.4 m
      MULTIPOLYGON (
        ((161.5 -24.7, 162 -24.7, 162 -23.3, 161.5 -23.3, 161.5 -24.7)), ((161.5 -12.7, 162 -12.7, 162 -11.3, 161.5 -11.3, 161.5 -12.7)),
        ((161.5 -0.7, 162 -0.7, 162 0.7, 161.5 0.7, 161.5 -0.7)), ((161.5 11.3, 162 11.3, 162 12.7, 161.5 12.7, 161.5 11.3)),
        ((161.5 23.3, 162 23.3, 162 24.7, 161.5 24.7, 161.5 23.3)), ((161.5 35.3, 162 35.3, 162 36.7, 161.5 36.7, 161.5 35.3)),
        ((161.5 47.3, 162 47.3, 162 48.7, 161.5 48.7, 161.5 47.3)), ((161.5 59.3, 162 59.3, 162 60.7, 161.5 60.7, 161.5 59.3)),
        ((161.5 71.3, 162 71.3, 162 72.7, 161.5 72.7, 161.5 71.3)), ((161.5 83.3, 162 83.3, 162 84.7, 161.5 84.7, 161.5 83.3)))

profiles:
  - {id: wheelchair-user, speed: 0.7, radius: 0.4, step_free: true}
groups:
  - {id: walkers, level: ground, area: "POLYGON ((0 0, 58 0, 58 60, 0 60, 0 0))", count: 3000, exits: [north-street, south-street]}
  - {id: passengers, level: ground, area: "POLYGON ((0 0, 58 0, 58 60, 0 60, 0 0))", count: 2700, exits: [line-1], fallback: false}
  - {id: wheelchair-users, level: ground, area: "POLYGON ((52 48, 59 48, 59 58, 52 58, 52 48))", count: 12, profile: wheelchair-user, exits: [line-1], fallback: false}
sources:
  - {id: arrivals, alight_from: line-1, count: 160, per_arrival: 40, exits: [station-exit]}

variants:
  - {id: late-trains, events: [{time: 420, start: line-1}]}
  - {id: failed-lift, events: [{time: 200, close: lift}]}
  - {id: more-trains, patch: {exits: [{id: line-1, timetable: {start: 180, headway: 120, dwell: 60}}]}}
