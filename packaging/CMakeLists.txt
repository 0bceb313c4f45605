# Install components: "program" and "service" are in every package; "library" is for C++ programs.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# The tarball's shared libraries are in lib/treecast. Unlike DT_RUNPATH, DT_RPATH also applies to their dependencies.
set_target_properties(treecast PROPERTIES INSTALL_RPATH "$ORIGIN/../lib/treecast")
target_link_options(treecast PRIVATE LINKER:--disable-new-dtags LINKER:-z,relro,-z,now)

# The tarball's bin/treecast. It links to nothing but the C library, and only to its oldest symbols.
add_executable(launcher launcher.cpp)
set_target_properties(launcher PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra;-fno-exceptions"
  LINK_OPTIONS "LINKER:--as-needed;LINKER:--wrap=__libc_start_main")

add_custom_command(OUTPUT treecast.1
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate_manual.py $<TARGET_FILE:treecast> treecast.1
  DEPENDS treecast generate_manual.py)
add_custom_target(manual ALL DEPENDS treecast.1)

install(TARGETS treecast COMPONENT program)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/treecast.1 DESTINATION ${CMAKE_INSTALL_MANDIR}/man1 COMPONENT program)
install(FILES completion.bash RENAME treecast DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
  COMPONENT program)
install(DIRECTORY ../docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT program)
install(FILES ../CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT program)
install(DIRECTORY ../examples DESTINATION ${CMAKE_INSTALL_DOCDIR} USE_SOURCE_PERMISSIONS COMPONENT program)

install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/treecast COMPONENT service)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT service)
install(FILES sysctl.conf RENAME 30-treecast.conf DESTINATION lib/sysctl.d COMPONENT service)
install(FILES sysusers.conf RENAME treecast.conf DESTINATION lib/sysusers.d COMPONENT service)

get_property(library_modules GLOBAL PROPERTY TREECAST_MODULES)
list(REMOVE_ITEM library_modules treecast_cli treecast_sim)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/treecast)
write_basic_package_version_file(treecast-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS treecast_library ${library_modules} EXPORT treecast-targets COMPONENT library
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ../include/ TYPE INCLUDE COMPONENT library)
install(EXPORT treecast-targets NAMESPACE treecast:: DESTINATION ${package_directory} COMPONENT library)
install(FILES treecast-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/treecast-config-version.cmake
  DESTINATION ${package_directory} COMPONENT library)
