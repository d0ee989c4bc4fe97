#pragma once

#include <deque>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "scenario/included_files.h"
#include "scenario/yaml_document.h"

namespace throng {

/// The tree of a scenario after its `base` and the `patch` of a variant are merged (docs/variants.md). The
/// nodes live as long as this object. Methods throw LineError.
class ScenarioDocument {
 public:
  /// Appends each file that it reads to `included_files`, which must outlive it.
  explicit ScenarioDocument(IncludedFiles& included_files) : included_files_(included_files) {}

  /// The root of `text`, which is the file `path`, merged over its `base`. It has no `base` and no `remove`.
  const YamlNode& load_root(const std::string& text, const std::filesystem::path& path);

  /// `root` with the `patch` and `remove` of `variant`, which becomes its only variant and loses those keys.
  const YamlNode& apply_patch(const YamlNode& root, const YamlNode& variant);

  /// Of the text of each file that was read, in that order.
  const std::vector<Hash128>& get_file_hashes() const { return file_hashes_; }

 private:
  const YamlNode& parse_file(const std::string& text, const std::filesystem::path& relative_directory);
  /// The file that `name` names, merged over its `base`. `depth` files include it.
  const YamlNode& include_file(const YamlNode& name, const std::filesystem::path& relative_directory,
                               size_t depth);
  const YamlNode* merge_base(const YamlNode& root, const std::filesystem::path& relative_directory,
                             size_t depth);
  const YamlNode& merge_mappings(const YamlNode& base, const YamlNode& patch);
  const YamlNode* merge_values(const YamlNode& base, const YamlNode& patch);
  const YamlNode* remove_objects(const YamlNode& root, const YamlNode* ids);
  YamlNode& copy_without_keys(const YamlNode& mapping, std::initializer_list<std::string_view> keys);

  IncludedFiles& included_files_;
  std::filesystem::path directory_;
  std::deque<YamlDocument> documents_;
  std::deque<YamlNode> merged_nodes_;
  std::vector<Hash128> file_hashes_;
  uint32_t line_count_ = 0;
};

}  // namespace throng
