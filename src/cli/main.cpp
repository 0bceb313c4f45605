#include <fcntl.h>
#include <unistd.h>

#include "cli/application.h"

int main(int argument_count, char** arguments) {
  // A file must not get a closed standard descriptor. The opposite access mode keeps each use of that one an error.
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
  return treecast::run_application(argument_count, arguments);
}
