find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

treecast_add_module(sim treecast_protocol treecast_test_support treecast_fanout nlohmann_json::nlohmann_json TEST_SHARDS 17)
target_include_directories(treecast_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_link_options(treecast_sim PUBLIC LINKER:--wrap=crypto_sign_verify_detached,--undefined=__wrap_crypto_sign_verify_detached)

add_executable(treecast-sim main.cpp)
target_link_libraries(treecast-sim PRIVATE treecast_sim CLI11::CLI11)
set_target_properties(treecast-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_test(NAME sim_fuzz COMMAND treecast-sim fuzz --seeds 1..500 --jobs 15)
set_tests_properties(sim_fuzz PROPERTIES PROCESSORS 15)

# The fault finder runs one thread, so ThreadSanitizer gets no further seeds.
if(NOT TREECAST_SANITIZE MATCHES thread)
  add_test(NAME sim_fuzz_basic COMMAND treecast-sim fuzz --seeds 1..500 --basic-faults --jobs 8)
  set_tests_properties(sim_fuzz_basic PROPERTIES PROCESSORS 8)
endif()
