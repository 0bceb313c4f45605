cmake_minimum_required(VERSION 3.25)
project(treecast_examples LANGUAGES CXX)

if(NOT TARGET treecast::treecast)
  find_package(treecast 0.1 REQUIRED)
endif()

foreach(example push_dataset wait_for_dataset)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} PRIVATE treecast::treecast)
endforeach()
