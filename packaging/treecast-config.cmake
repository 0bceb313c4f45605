# Defines treecast::treecast. The libraries are static, so a program also links to their dependencies.
include(CMakeFindDependencyMacro)
find_dependency(Boost)
find_dependency(fmt)
find_dependency(nlohmann_json)
find_dependency(OpenSSL 3)
find_dependency(PkgConfig)
find_dependency(spdlog)
find_dependency(Threads)
find_dependency(tomlplusplus)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

include(${CMAKE_CURRENT_LIST_DIR}/treecast-targets.cmake)
