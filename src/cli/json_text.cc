#include "cli/json_text.h"

#include <boost/json/parse.hpp>
#include <boost/json/parser.hpp>

#include "attributes/filter.h"
#include "base/quoted_text.h"

namespace sivf {

namespace json = boost::json;

absl::Status AddJsonMember(std::string_view option, std::string_view name,
                           const std::optional<std::string>& value,
                           std::string& object) {
  if (!value.has_value()) return absl::OkStatus();
  json::parse_options options;
  options.max_depth = 2 * (kMaxFilterDepth + 1);
  json::error_code error;
  json::parse(*value, error, {}, options);
  if (error) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s is %s, expected JSON: %s", option,
                        QuoteText(*value), error.message()));
  }
  object.insert(
      object.size() - 1,
      absl::StrFormat(R"(%s"%s":%s)", object == "{}" ? "" : ",", name, *value));
  return absl::OkStatus();
}

std::string_view ConsumeAttributes(std::string_view& body) {
  constexpr std::string_view kKey = R"("attributes":)";
  const size_t key_offset = body.find(kKey);
  if (key_offset == std::string_view::npos) return {};
  body.remove_prefix(key_offset + kKey.size());
  json::parser parser;
  json::error_code error;
  const std::string_view text = body.substr(0, parser.write_some(body, error));
  body.remove_prefix(text.size());
  return text;
}

std::string_view ConsumeDistance(std::string_view& body) {
  constexpr std::string_view kKey = R"("distance":)";
  const size_t key_offset = body.find(kKey);
  if (key_offset == std::string_view::npos) return {};
  body.remove_prefix(key_offset + kKey.size());
  std::string_view text = body.substr(0, body.find_first_of(",}"));
  if (text.ends_with(".0")) text.remove_suffix(2);
  return text;
}

}  // namespace sivf
