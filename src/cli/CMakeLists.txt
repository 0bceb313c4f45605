find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)
treecast_add_module(cli treecast_runtime CLI11::CLI11 tomlplusplus::tomlplusplus PkgConfig::systemd)

add_executable(treecast main.cpp)
target_link_libraries(treecast PRIVATE treecast_cli)
set_target_properties(treecast PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
