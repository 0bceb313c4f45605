# Bash completion for treecast. Subcommands, options and the types of their values come from --help.

_treecast() {
  local cur prev words cword
  _init_completion -n : || return
  local program=${words[0]}
  __expand_tilde_by_ref program

  if ((cword == 1)); then
    local subcommands
    subcommands=$("$program" --help 2>/dev/null | awk '/^  [a-z]/ { print $1 }')
    mapfile -t COMPREPLY < <(compgen -W "$subcommands --help --version" -- "$cur")
    return
  fi

  local options  # One line per option: its long name and the type of its value.
  options=$("$program" "${words[1]}" --help 2>/dev/null | sed -En 's/^  (-.,)?(--[a-z-]+)( [A-Z]+)?.*/\2\3/p')
  case $(awk -v name="$prev" '$1 == name { print $2 }' <<<"$options") in
    DIR) _filedir -d ;;
    FILE) _filedir ;;
    "")
      if [[ $cur == -* ]]; then
        mapfile -t COMPREPLY < <(compgen -W "$(cut -d ' ' -f 1 <<<"$options")" -- "$cur")
      else
        _filedir
      fi
      ;;
  esac
}

complete -F _treecast treecast
