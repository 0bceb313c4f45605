#!/bin/bash
# Submits a job that starts only on nodes that hold a dataset version, and that protects the version from clean-up.
# COMMAND finds the data in $TREECAST_PATH. $TREECAST_CONFIG overrides the path of the nodes' configuration file.
set -euo pipefail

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

# Slurm rejects a constraint that no node satisfies yet, so sync_features.py adds it later and releases the job.
exec sbatch "${sbatch_options[@]}" --hold --comment "$dataset@$version" /dev/stdin \
  "$dataset" --version "$version" --config "${TREECAST_CONFIG:-/etc/treecast/treecast.toml}" -- "$@" <<'END'
#!/bin/sh
exec srun treecast wait --timeout 15m "$@"
END
