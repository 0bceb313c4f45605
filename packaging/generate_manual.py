#!/usr/bin/python3
"""Usage: generate_manual.py TREECAST_BINARY OUTPUT_FILE

Writes the man page treecast(1) from the --help output of the binary and of each subcommand.
"""

import datetime
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

DESCRIPTION_COLUMN = 36  # The column_width of the help formatter in src/cli/application.cpp.

FOOTER = r""".SH FILES
.TP
.I /etc/treecast/treecast.toml
The configuration of the systemd units. A command reads it only if \fB\-\-config\fR names it.
.TP
.I /var/lib/treecast/datasets/NAME/current
The current version of a dataset, with the default configuration.
.SH SEE ALSO
The manual in \fI/usr/share/doc/treecast\fR, starting with \fIdeployment.md\fR and \fIcli.md\fR.
"""


def read_output(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def read_help_paragraphs(*command: str) -> list[list[str]]:
    return [paragraph.splitlines() for paragraph in re.split(r"\n{2,}", read_output(*command, "--help"))]


def escape_roff(text: str) -> str:
    return r"\&" + text.translate({ord("\\"): r"\e", ord("-"): r"\-", ord("'"): r"\(aq", ord("~"): r"\(ti"})


def parse_table(lines: list[str]) -> Iterator[tuple[str, str]]:
    """Yields each term and its description. A term that reaches DESCRIPTION_COLUMN has a line of its own."""
    for entry in re.split(r"\n(?=  \S)", "\n".join(lines)):
        first_line, *other_lines = entry.splitlines()
        if other_lines:
            yield first_line.strip(), " ".join(line.strip() for line in other_lines)
        else:
            yield first_line[:DESCRIPTION_COLUMN].strip(), first_line[DESCRIPTION_COLUMN:]


def format_paragraph(lines: list[str]) -> Iterator[str]:
    heading, *body = lines
    yield ".PP"
    if not heading.endswith(":"):
        yield from map(escape_roff, lines)
        return
    yield escape_roff(heading)
    yield ".RS 2"
    if heading.startswith("Example"):
        for example in "\n".join(body).replace("\\\n", "").splitlines():
            yield f".HP 4\n{escape_roff(' '.join(example.split()))}"
    else:
        for term, description in parse_table(body):
            name, _, attributes = term.partition(" ")
            yield f".TP\n\\fB{escape_roff(name)}\\fR {escape_roff(attributes)}\n{escape_roff(description)}"
    yield ".RE"


def format_manual(binary: str) -> Iterator[str]:
    (summary, usage), *paragraphs = read_help_paragraphs(binary)
    yield f'.TH TREECAST 1 {datetime.date.today()} "{read_output(binary, "--version")}"\n.nh\n.ad l'
    yield ".SH NAME\ntreecast \\- push datasets and streams to a fleet of servers"
    yield f".SH SYNOPSIS\n{escape_roff(usage.removeprefix('Usage: '))}\n.SH DESCRIPTION\n{escape_roff(summary)}"
    yield ".SH SUBCOMMANDS"
    subcommand_table = next(lines[1:] for lines in paragraphs if lines[0] == "Subcommands:")
    for subcommand, _ in parse_table(subcommand_table):
        (*description, usage), *paragraphs = read_help_paragraphs(binary, subcommand)
        yield f".SS {escape_roff(usage.removeprefix('Usage: '))}"
        for lines in description, *paragraphs:
            yield from format_paragraph(lines)
    yield FOOTER


if __name__ == "__main__":
    Path(sys.argv[2]).write_text("\n".join(format_manual(sys.argv[1])))
