#!/bin/bash
# Submits a job that starts only on nodes that hold a dataset version, and that protects the version from clean-up.
# With --stream, the nodes must also have that stream up to the job's start, without a gap.
# COMMAND finds the data in $TREECAST_PATH. $TREECAST_CONFIG overrides the path of the nodes' configuration file.
set -euo pipefail
shopt -s extglob

refuse_submission() {
  echo "$0: $1" >&2
  exit 2
}

label='[A-Za-z0-9][A-Za-z0-9._:+-]*'
stream=
if [[ ${1-} == --stream ]] && (($# > 1)); then
  stream=$2
  [[ $stream =~ ^$label$ ]] || refuse_submission "'$stream' is not a valid name of a stream"
  shift 2
fi
dataset=${1-}
version=${2-}
sbatch_options=()
while (($# > 2)) && [[ $3 != -- ]]; do
  sbatch_options+=("$3")
  shift
done
if (($# < 4)); then
  echo "usage: $0 [--stream STREAM] DATASET VERSION [SBATCH_OPTION...] -- COMMAND..." >&2
  exit 2
fi
shift 3

[[ $dataset@$version =~ ^$label@$label$ ]] || refuse_submission "'$dataset' or '$version' is not a valid name or label"

# sbatch accepts abbreviated long options, and short options after flags.
constraint=${SBATCH_CONSTRAINT-}
for index in "${!sbatch_options[@]}"; do
  option=${sbatch_options[index]}
  case $option in
    --cons*=*) constraint=${option#*=} ;;
    --cons* | -*([OQvW])C) constraint=${sbatch_options[index + 1]-} ;;
    -*([OQvW])C*) constraint=${option#*C} ;;
    # This script uses the comment and the hold. A preference replaces the constraints, and so the version's feature.
    --com* | --hol* | -*([OQvW])H* | --pre* | :) refuse_submission "the sbatch option '$option' is not supported" ;;
  esac
done

# These constraints keep their meaning when "&FEATURE" is appended, because Slurm evaluates them from left to right.
name='[^][&|,*()]+'
term="($name|\($name([&|]$name)*\))"
plain_pattern="^$term([&|,]$term)*$"
matching_or_pattern="^($name&)*\[$name(\|$name)+\](&$name)*$"
if [[ -n $constraint && ! $constraint =~ $plain_pattern && ! $constraint =~ $matching_or_pattern ]]; then
  refuse_submission "--constraint '$constraint' is not supported: Slurm cannot require a dataset version together \
with node counts, nested parentheses, or brackets other than 'a&[b|c]'"
fi

# sbatch and srun split their command lines at each ":", so every argument passes through them with a prefix.
set -- "$dataset" --version "$version" ${stream:+--stream "$stream" --through latest} \
  --config "${TREECAST_CONFIG:-/etc/treecast/treecast.toml}" -- "$@"
# Slurm rejects a constraint that no node satisfies yet, so sync_features.py adds it later and releases the job.
exec sbatch "${sbatch_options[@]}" --hold --comment "$dataset@$version${stream:+@$stream}" /dev/stdin "${@/#/_}" <<'END'
#!/bin/sh
exec srun --export=ALL /bin/sh -c 'for argument; do shift; set -- "$@" "${argument#_}"; done
  exec treecast wait --timeout 15m "$@"' sh "$@"
END
