find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(PkgConfig REQUIRED)
# The CMake package of prometheus-cpp also requires the HTTP libraries of its other components.
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
treecast_add_module(runtime treecast_fanout treecast_protocol treecast_storage
  nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::prometheus PkgConfig::httplib)
