find_package(benchmark REQUIRED)
add_executable(micro_benchmark codec_benchmark.cpp crypto_benchmark.cpp replica_benchmark.cpp source_benchmark.cpp
                               topology_benchmark.cpp)
target_include_directories(micro_benchmark PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(micro_benchmark PRIVATE treecast_runtime treecast_wire benchmark::benchmark_main)

add_executable(tcp_relay tcp_relay.cpp)
target_link_libraries(tcp_relay PRIVATE treecast_net)
