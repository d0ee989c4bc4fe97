#pragma once

// The library headers that nearly every test includes (THRONG_UNITY_BUILD).

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <random>
#include <ranges>
#include <set>
#include <thread>
