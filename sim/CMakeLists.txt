find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

treecast_add_module(sim treecast_protocol treecast_test_support treecast_fanout nlohmann_json::nlohmann_json SEPARATE_TESTS)
target_include_directories(treecast_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_link_options(treecast_sim PUBLIC LINKER:--wrap=crypto_sign_verify_detached,--undefined=__wrap_crypto_sign_verify_detached)

add_executable(treecast-sim main.cpp)
target_link_libraries(treecast-sim PRIVATE treecast_sim CLI11::CLI11)
set_target_properties(treecast-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Seeds 1 to 500, in batches that ctest schedules like any other test.
foreach(first_seed RANGE 1 500 10)
  math(EXPR last_seed "${first_seed} + 9")
  set(fuzz_command treecast-sim fuzz --seeds ${first_seed}..${last_seed} --jobs 1)
  add_test(NAME sim_fuzz.${first_seed} COMMAND ${fuzz_command})
  add_test(NAME sim_fuzz_basic.${first_seed} COMMAND ${fuzz_command} --basic-faults)
endforeach()
