#pragma once

#include <stdexcept>

namespace treecast {

/// An operation failed at run time, for example on an I/O error.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// An option, roster, key file or source is invalid. Nothing was changed.
class UsageError : public Error {
 public:
  using Error::Error;
};

}  // namespace treecast
