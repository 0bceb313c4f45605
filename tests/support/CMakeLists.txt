# The file system that the unit tests and the simulator share.
add_library(treecast_test_support STATIC memory_disk.cpp memory_file_system.cpp)
target_include_directories(treecast_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(treecast_test_support PUBLIC treecast_storage)
target_link_libraries(storage_test PRIVATE treecast_test_support)
