"""Converts the JUnit report of ctest or pytest to a list of durations, in the format of ctest's cost data."""

import argparse
import math
import re
from pathlib import Path
from xml.etree import ElementTree


def get_test_name(test_case: ElementTree.Element) -> str:
    """ctest repeats the name as the class. pytest's class is the module, and xdist appends @GROUP to its name."""
    class_name, name = test_case.attrib["classname"], test_case.attrib["name"]
    return name if class_name == name else f"{class_name}::{re.sub(r'@[a-z-]+$', '', name)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    if not arguments.report_path.exists():
        parser.error(f"{arguments.report_path} does not exist; run `make test` first")
    # The columns are the name, the run count and the seconds. Whole seconds keep most lines stable between runs.
    lines = [
        f"{get_test_name(test_case)} 1 {math.ceil(float(test_case.attrib['time']))}\n"
        for test_case in ElementTree.parse(arguments.report_path).iter("testcase")
    ]
    arguments.output_path.write_text("".join(sorted(lines)))


if __name__ == "__main__":
    main()
