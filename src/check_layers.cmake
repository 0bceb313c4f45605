# Usage: cmake -P check_layers.cmake
# Fails if a file below this directory includes a header of a higher layer. docs/architecture.md describes the layers.
cmake_minimum_required(VERSION 3.25)

# Lowest first. Every directory of storage is a layer of its own.
set(layers base crypto topology wire protocol
  storage/fs storage/log storage/common storage/source storage/dataset storage/records storage/stream storage/migration
  storage/replica net fanout runtime cli)
list(JOIN layers "|" layer_pattern)

function(find_layer_index path result)
  if(path MATCHES "^treecast/(error|logging)\\.h$")
    set(path base/)
  elseif(path MATCHES "^treecast/")
    set(path runtime/)
  endif()
  if(NOT path MATCHES "^(${layer_pattern})/")
    message(FATAL_ERROR "${path} is in none of the layers that src/check_layers.cmake lists")
  endif()
  list(FIND layers ${CMAKE_MATCH_1} index)
  set(${result} ${index} PARENT_SCOPE)
endfunction()

file(GLOB_RECURSE paths RELATIVE "${CMAKE_CURRENT_LIST_DIR}"
  "${CMAKE_CURRENT_LIST_DIR}/*.h" "${CMAKE_CURRENT_LIST_DIR}/*.cpp")
foreach(path ${paths})
  find_layer_index(${path} file_index)
  file(STRINGS "${CMAKE_CURRENT_LIST_DIR}/${path}" headers REGEX "^#include \"[^\"]+/")
  list(TRANSFORM headers REPLACE "^#include \"([^\"]+)\".*" "\\1")
  foreach(header ${headers})
    find_layer_index(${header} header_index)
    if(header_index GREATER file_index)
      message(SEND_ERROR "${path} includes ${header}, which is in a higher layer")
    endif()
  endforeach()
endforeach()
