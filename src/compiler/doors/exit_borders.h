#pragma once

#include <optional>
#include <vector>

#include "compiler/doors/line_frame.h"
#include "scenario/scenario.h"
#include "world/mesh.h"

namespace throng {

/// A portal into an exit, which is on its right, or a piece of one.
struct BorderPortal {
  Line line;
  /// The part that bodies cover when they cross where walls let their centres.
  Line usable_line;
  uint32_t exit_cell = 0;
  /// The cell on its left if that is in another exit, otherwise kNoIndex.
  uint32_t source_cell = kNoIndex;
  /// Whether it divides the exit from a neighbouring one, as opposed to lying within one that it overlaps.
  bool is_shared = false;
};

/// A part of the border of an exit along which a centre can move: from wall to wall, or all round.
struct ExitBorder {
  uint32_t exit = 0;
  std::vector<BorderPortal> portals;
};

/// The line between the two ends of `border`, with the exit on its right; nothing if it runs all round.
std::optional<Line> find_chord(const ExitBorder& border);

/// Whether the wall nearest to `point` is within 0.5 m, and belongs to a pillar of up to about 0.6 m.
bool is_at_small_pillar(const Mesh& mesh, uint32_t level, const Point2& point);

/// Finds the borders through which agents enter the exits.
class ExitBorders {
 public:
  struct Hit {
    const ExitBorder* border = nullptr;
    double distance_mm = 0;
  };

  /// `radius_mm` is that of the smallest body.
  ExitBorders(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm);

  /// Treats exits without a `flow_limit` that touch or overlap as one, which has the least of their indices.
  /// The others then have no borders, and small pillars do not divide the border of an exit along a wall. It
  /// must precede all other calls.
  void merge_unlimited_exits();

  /// The exit that `exit` is merged into, or itself.
  uint32_t get_merged_exit(uint32_t exit) const { return merged_exits_[exit]; }

  bool is_in_merged_exit(uint32_t cell, uint32_t exit) const;

  std::span<const ExitBorder> get_borders(uint32_t exit);

  /// Whether some group or source can walk to `cell` without entering an exit.
  bool is_approached(uint32_t cell);

  /// The first border through which the line from `from` to `to` on `level` leaves an exit for a cell that
  /// is_approached, unless it meets a wall first.
  std::optional<Hit> find_approached_border(uint32_t level, const Point2& from, const Point2& to);

 private:
  bool is_in_exit(uint32_t cell) const { return mesh_.is_in_exit(cell, scenario_.exits.size()); }
  /// BorderPortal::is_shared of `edge`, which leads out of an exit.
  bool is_shared_edge(const Edge& edge) const;
  /// The ranges along `edge` of `cell`, in millimetres, at which walls let a centre cross it.
  std::vector<Range> list_usable_ranges(uint32_t cell, const Line& edge) const;
  void mark_approached_cells();
  void mark_cells_from(uint32_t first_cell);

  const Scenario& scenario_;
  const Mesh& mesh_;
  float radius_mm_;
  bool joins_across_pillars_ = false;
  /// By exit; the borders are computed on first use.
  std::vector<uint32_t> merged_exits_;
  std::vector<std::vector<uint32_t>> exit_cells_;
  std::vector<std::vector<ExitBorder>> borders_;
  /// By cell; computed on first use.
  std::vector<bool> is_approached_;
};

}  // namespace throng
