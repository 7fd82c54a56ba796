#!/usr/bin/env bash
# Usage: install_packages.sh build|python|test|ci
# Installs the missing Debian packages of that group of packages.txt and of the groups above it. Needs root or
# sudo only if one is missing. Does nothing on a system without dpkg.
set -euo pipefail

group=${1:?usage: install_packages.sh build|python|test|ci}
command -v dpkg-query >/dev/null || exit 0

missing_packages=()
while read -r package; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done < <(awk -v last="[$group]" '/^\[/ { if (is_last) exit; is_last = ($1 == last) } /^[a-z0-9]/ { print $1 }' \
  "$(dirname "$0")/../packages.txt")
((${#missing_packages[@]} > 0)) || exit 0

# The tests start their own Slurm daemons. SYSTEMD_OFFLINE and RUNLEVEL keep the packages from starting any.
as_root=(env DEBIAN_FRONTEND=noninteractive SYSTEMD_OFFLINE=1 RUNLEVEL=1)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
apt_get=("${as_root[@]}" apt-get -o DPkg::Lock::Timeout=300 --quiet --yes)
echo "Installing ${missing_packages[*]}"
if ! { "${apt_get[@]}" update && "${apt_get[@]}" install --no-install-recommends "${missing_packages[@]}"; }; then
  echo "Cannot install ${missing_packages[*]}." >&2
  echo "If they come from another source, such as environment.yml, pass INSTALL_PACKAGES=no to make." >&2
  exit 1
fi
for package in "${missing_packages[@]}"; do
  if [[ $package =~ ^(munge|slurmctld|slurmd)$ && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable "$package"
  fi
done
