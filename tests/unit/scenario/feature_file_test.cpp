#include <gmock/gmock.h>

#include "scenario/features/feature_formats.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kCollection = R"({"type": "FeatureCollection",
  "crs": {"type": "name", "properties": {"name": "EPSG:25832"}}, "features": [
  {"type": "Feature", "properties": {"POP": 12.5, "kind": "Feature"},
   "geometry": {"type": "Point", "coordinates": [1, 2]}},
  {"type": "Feature", "properties": {"pop": null}, "geometry": null}]})";

TEST(FeatureFile, ReadsAttributesInAnyLetterCase) {
  const FeatureFile file =
      read_geojson_features(kCollection, {.attributes = {"kind", "Pop"}, .max_feature_count = 2});
  EXPECT_EQ(file.crs, 25832U);
  ASSERT_EQ(file.features.size(), 2U);
  EXPECT_THAT(file.features[0].values, ElementsAre("Feature", "12.5"));
  EXPECT_THAT(file.features[0].geometry.points, ElementsAre(ScenarioPoint{1, 2}));
  EXPECT_THAT(file.features[1].values, ElementsAre("", ""));
  EXPECT_EQ(file.features[1].number, 2U);
}

TEST(FeatureFile, RefusesUnknownAttributeAndTooManyFeatures) {
  EXPECT_THAT(
      [] { read_geojson_features(kCollection, {.attributes = {"count"}}); },
      ThrowsMessage<InputError>(HasSubstr("no attribute 'count'; its attributes are ['POP', 'kind'")));
  EXPECT_THAT([] { read_geojson_features(kCollection, {.max_feature_count = 1}); },
              ThrowsMessage<InputError>(HasSubstr("limit of 1 features")));
}

TEST(FeatureFile, ReadsBigEndianWkbAndBoundsItsDepth) {
  RawGeometry geometry;
  append_wkb(geometry, Bytes{0, 0, 0, 0, 1, 0x40, 0, 0, 0, 0, 0, 0, 0, 0x40, 0x10, 0, 0, 0, 0, 0, 0});
  EXPECT_THAT(geometry.points, ElementsAre(ScenarioPoint{2, 4}));
  Bytes collections;
  for (int depth = 0; depth < 100; ++depth) append_bytes(collections, Bytes{1, 7, 0, 0, 0, 1, 0, 0, 0});
  EXPECT_THAT([&] { append_wkb(geometry, collections); }, ThrowsMessage<InputError>(HasSubstr("nested")));
}

}  // namespace
}  // namespace throng
