#include "report/html.h"

#include <fmt/format.h>

namespace throng {
namespace {

constexpr std::string_view kStyle = R"css(
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; max-width: 1100px; margin: 2em auto; padding: 0 1em }
h1 { font-size: 1.7em; margin-bottom: 0.1em }
h2 { font-size: 1.2em; margin-top: 1.8em; border-bottom: 1px solid #d5dae1 }
h3, h4 { font-size: 1em; margin-bottom: 0.3em }
.table { margin-top: 0.8em; max-height: 28em; overflow: auto; width: fit-content; max-width: 100% }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: 0.25em 0.9em; text-align: right; border-bottom: 1px solid #e8ebef }
th { position: sticky; top: 0; background: #f3f5f8 }
th:first-child, td:first-child { text-align: left }
.figures { display: grid; grid-template-columns: repeat(auto-fit, minmax(320px, 1fr)); gap: 1.5em }
figure { margin: 0 }
figcaption { font-size: 0.9em; font-weight: 600 }
figure > svg { display: block; width: 100%; max-height: 520px }
svg text { font-size: 12px; fill: #566070 }
.note, .entry { font-size: 0.85em; color: #566070 }
.entry { display: inline-block; margin-right: 1em }
.entry i { display: inline-block; border: 0.43em solid; margin-right: 0.3em }
.ranking .table { max-height: none; font-size: 0.9em }
.ranking th, .ranking td { padding: 0.25em 0.5em }
.ranking :is(th, td):nth-last-child(-n + 3) { text-align: left }
.maps .figures { grid-template-columns: repeat(auto-fit, minmax(max(280px, 40%), 1fr)) }
.warning { border-left: 4px solid #c4161c; padding-left: 0.7em; font-weight: 600 }
@media print {
  body { font-size: 11px; margin: 0 }
  .table { max-height: none; overflow: visible }
  .figures { grid-template-columns: repeat(auto-fit, minmax(200px, 1fr)) }
  figure > svg { max-height: 340px }
  .maps, .figures, figure, tr { break-inside: avoid }
  h2, h3, h4, h2 + .note { break-after: avoid }
}
)css";

std::string render_row(std::string_view tag, const std::vector<std::string>& cells) {
  std::string html = "<tr>";
  for (const std::string& cell : cells) html += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
  return html + "</tr>\n";
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string html;
  for (const char character : text) {
    if (std::string_view("<>&\"'").find(character) == std::string_view::npos) {
      html += character;
    } else {
      html += fmt::format("&#{};", int{character});
    }
  }
  return html;
}

std::string render_page(std::string_view title, std::string_view body) {
  return fmt::format(R"html({3}<title>{0}</title><style>{1}</style></head>
<body><h1>{0}</h1>
{2}</body></html>
)html",
                     escape_html(title), kStyle, body, kPageHead);
}

std::string render_table(const Table& table) {
  if (table.rows.empty()) return {};
  std::string html = "<div class=\"table\"><table><thead>" + render_row("th", table.headings) + "</thead>";
  for (const std::vector<std::string>& row : table.rows) html += render_row("td", row);
  return html + "</table></div>\n";
}

std::string render_paragraph(std::string_view text, bool is_warning) {
  return text.empty()
             ? std::string()
             : fmt::format("<p{}>{}</p>\n", is_warning ? " class=\"warning\"" : "", escape_html(text));
}

std::string render_figures(const std::string& figures) {
  return "<div class=\"figures\">" + figures + "</div>\n";
}

std::string render_section(std::string_view heading, std::string_view content) {
  return content.empty() ? std::string() : fmt::format("<h2>{}</h2>\n{}", escape_html(heading), content);
}

std::string render_legend_entry(std::string_view color, std::string_view label) {
  return fmt::format(R"(<span class="entry"><i style="color:{}"></i>{}</span>)", color, escape_html(label));
}

}  // namespace throng
