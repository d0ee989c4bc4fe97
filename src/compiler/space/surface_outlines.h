#pragma once

#include <span>
#include <vector>

#include "compiler/compile_errors.h"
#include "compiler/space/outline.h"
#include "world/mesh.h"

// A connector's ends are numbered 2 * connector (`from`) and 2 * connector + 1 (`to`).

namespace throng {

/// The objects on one level.
struct LevelContents {
  std::vector<uint32_t> connector_ends;
  /// Exits, and zones after the exit count.
  std::vector<uint32_t> areas;
  /// Lines that must be portals.
  std::span<const Segment> constraints;
};

const AreaSpec& get_area_spec(const Scenario& scenario, uint32_t area);

const ConnectorSpec::End& get_connector_end(const Scenario& scenario, uint32_t end);

/// The contents of each level. Reports the connectors that are not convex quadrilaterals, and omits them.
std::vector<LevelContents> list_level_contents(const Scenario& scenario, CompileErrors& errors);

/// The outline of a level, with the landings of its connectors and the cutouts of all that meet it.
/// `connectors` are the surfaces of all connectors.
Outline build_level_outline(const Scenario& scenario, uint32_t level, const LevelContents& contents,
                            std::span<const Surface> connectors, CompileErrors& errors, ThreadPool& pool);

/// The outline of a connector whose ends have the given fragments in their levels' outlines.
Outline build_connector_outline(const Surface& connector, std::span<const Segment> from_mouth,
                                std::span<const Segment> to_mouth, ThreadPool& pool);

}  // namespace throng
