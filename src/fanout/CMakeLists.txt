find_package(Boost REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
treecast_add_module(fanout treecast_net treecast_protocol Boost::headers nlohmann_json::nlohmann_json
  tomlplusplus::tomlplusplus)

add_executable(fanout_benchmark EXCLUDE_FROM_ALL benchmark/main.cpp)
target_link_libraries(fanout_benchmark PRIVATE treecast_fanout CLI11::CLI11)
