# Precompiles the system headers that most sources include. The lists have no header of this project, so an edit never
# rebuilds them.
option(TREECAST_PRECOMPILE_HEADERS "Precompile the system headers" OFF)

set(library_headers <algorithm> <array> <atomic> <chrono> <cmath> <cstring> <deque> <filesystem> <functional> <list> <map>
  <memory> <mutex> <optional> <set> <span> <string> <thread> <unordered_map> <utility> <variant> <vector> <fmt/format.h>)
set(test_headers ${library_headers} <gmock/gmock.h> <gtest/gtest.h>)
set(treecast_cli_headers <CLI/CLI.hpp>)

# `kind` is library or test.
function(treecast_precompile_headers target kind)
  if(TREECAST_PRECOMPILE_HEADERS)
    target_precompile_headers(${target} PRIVATE ${${kind}_headers} ${${target}_headers})
  endif()
endfunction()
