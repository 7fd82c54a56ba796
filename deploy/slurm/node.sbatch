#!/bin/sh
# Runs one node of a search in each Slurm job. Submit it as an array, and again whenever more nodes should join:
#
#   sbatch --array=1-100 --partition=preemptible node.sbatch ./my_search node --job-dir /shared/job PROBLEM
#
# `lifeline submit` does the same, and also replaces the jobs that Slurm reclaims.
#SBATCH --job-name=lifeline
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --exclusive

# Only tasks of srun receive the first notice of a preemption.
exec srun --cpus-per-task="${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE}" "$@"
