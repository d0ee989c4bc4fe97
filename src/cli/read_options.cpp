#include "cli/read_options.h"

#include "base/error.h"
#include "base/number_text.h"
#include "cli/number_options.h"
#include "cli/output_file.h"

namespace throng {

ScenarioBox parse_box(const std::string& text) {
  const std::vector<std::string> fields = CLI::detail::split(text, ',');
  ScenarioBox box{};
  if (fields.size() != box.size()) throw InputError("--box={}: expected X0,Y0,Z0,X1,Y1,Z1", text);
  for (size_t index = 0; index < box.size(); ++index) {
    const std::optional<double> value = convert_to_number<double>(CLI::detail::trim_copy(fields[index]));
    if (!value) throw InputError("--box={}: '{}' is not a number", text, fields[index]);
    box[index] = *value;
    if (index >= 3 && !(box[index - 3] <= box[index])) {
      throw InputError("--box={}: the lower bound {} must not exceed the upper bound {}", text,
                       box[index - 3], box[index]);
    }
  }
  return box;
}

void add_run_argument(CLI::App& command, std::string& run, const std::string& name) {
  command.add_option(name, run, "A run's output directory, or http(s)://HOST:PORT/runs/ID")->required();
}

void add_tick_option(CLI::App& command, Tick& tick) {
  add_integer_option(command, "--tick", tick, "A committed tick")->required();
}

void add_box_option(CLI::App& command, std::optional<ScenarioBox>& box) {
  command
      .add_option_function<std::string>(
          "--box", [&box](const std::string& text) { box = parse_box(text); },
          "Only agents in this half-open box, in scenario coordinates")
      ->type_name("X0,Y0,Z0,X1,Y1,Z1");
}

CLI::Option* add_output_file_option(CLI::App& command, std::filesystem::path& path,
                                    const std::string& description) {
  return command
      .add_option_function<std::string>(
          "--output", [&path](const std::string& text) { path = resolve_output_file(text); }, description)
      ->type_name("FILE");
}

}  // namespace throng
