#!/bin/bash
# Submits a job that starts only on nodes that hold a dataset version, and that protects the version from clean-up.
# COMMAND finds the data in $TREECAST_PATH. $TREECAST_CONFIG overrides the path of the nodes' configuration file.
set -euo pipefail
shopt -s extglob

refuse_submission() {
  echo "$0: $1" >&2
  exit 2
}

dataset=${1-}
version=${2-}
sbatch_options=()
while (($# > 2)) && [[ $3 != -- ]]; do
  sbatch_options+=("$3")
  shift
done
if (($# < 4)); then
  echo "usage: $0 DATASET VERSION [SBATCH_OPTION...] -- COMMAND..." >&2
  exit 2
fi
shift 3

label='[A-Za-z0-9][A-Za-z0-9._:+-]*'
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
set -- "$dataset" --version "$version" --config "${TREECAST_CONFIG:-/etc/treecast/treecast.toml}" -- "$@"
# Slurm rejects a constraint that no node satisfies yet, so sync_features.py adds it later and releases the job.
exec sbatch "${sbatch_options[@]}" --hold --comment "$dataset@$version" /dev/stdin "${@/#/_}" <<'END'
#!/bin/sh
exec srun --export=ALL /bin/sh -c 'for argument; do shift; set -- "$@" "${argument#_}"; done
  exec treecast wait --timeout 15m "$@"' sh "$@"
END
