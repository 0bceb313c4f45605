find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_package(PkgConfig REQUIRED)
# The CMake package of prometheus-cpp also requires the HTTP libraries of its other components.
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
treecast_add_module(runtime treecast_fanout treecast_protocol treecast_storage
  nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::prometheus PkgConfig::httplib)
set_source_files_properties(version.cpp PROPERTIES COMPILE_DEFINITIONS TREECAST_VERSION="${PROJECT_VERSION}")

# Embeds the status page as raw string literals.
file(GLOB page_files CONFIGURE_DEPENDS metrics/page/*.html metrics/page/*.css metrics/page/*.js)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(page_initializers "")
foreach(page_file ${page_files})
  cmake_path(GET page_file FILENAME page_file_name)
  file(READ ${page_file} page_file_contents)
  string(APPEND page_initializers "{\"${page_file_name}\", R\"page_file(${page_file_contents})page_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@page_initializers@" @ONLY)
set_source_files_properties(metrics/status_page.cpp PROPERTIES INCLUDE_DIRECTORIES ${CMAKE_CURRENT_BINARY_DIR})
