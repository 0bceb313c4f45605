cmake_minimum_required(VERSION 3.25)
project(treecast VERSION 0.1.0 LANGUAGES CXX)

option(TREECAST_BUILD_TESTS "Build the unit tests and the simulator" ${PROJECT_IS_TOP_LEVEL})
set(TREECAST_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
if(TREECAST_SANITIZE)
  add_compile_options(-fsanitize=${TREECAST_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TREECAST_SANITIZE})
endif()

find_package(fmt REQUIRED)
find_package(Threads REQUIRED)
if(TREECAST_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
endif()

# Builds the current directory as the library treecast_NAME, linked to the remaining arguments,
# and tests/unit/NAME as the test program NAME_test.
function(treecast_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(treecast_${name} STATIC ${sources})
  target_include_directories(treecast_${name} PUBLIC
    "$<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src;${PROJECT_SOURCE_DIR}/include>")
  target_link_libraries(treecast_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY TREECAST_MODULES treecast_${name})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cpp)
  if(TREECAST_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE treecast_${name} GTest::gmock GTest::gtest_main rapidcheck)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt)
foreach(module_file ${module_files})
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

# The public API. LINK_ONLY keeps the internal headers and the dependencies' compiler flags out of programs that use it.
add_library(treecast_library INTERFACE)
add_library(treecast::treecast ALIAS treecast_library)
set_target_properties(treecast_library PROPERTIES EXPORT_NAME treecast)
target_compile_features(treecast_library INTERFACE cxx_std_20)
target_include_directories(treecast_library INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(treecast_library INTERFACE $<LINK_ONLY:treecast_runtime>)

if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(packaging)
else()
  set_target_properties(treecast treecast_cli PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

if(TREECAST_BUILD_TESTS)
  add_subdirectory(sim)
  add_subdirectory(bench/micro)
  add_subdirectory(examples/library)
endif()
