# Installation and build steps that the scripts share. Each step does only what
# is missing. Source this file; it changes no directory.
# shellcheck shell=bash

REPOSITORY=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
readonly REPOSITORY
readonly CACHE_DIRECTORY=$REPOSITORY/.cache
# Holds what all checkouts of this user share.
readonly USER_CACHE_DIRECTORY=${XDG_CACHE_HOME:-$HOME/.cache}/sivf
readonly VIRTUAL_ENVIRONMENT=$CACHE_DIRECTORY/venv

# The libraries whose code is in sivf. scripts/package ships their licenses.
readonly LINKED_PACKAGES=(
  libabsl-dev libboost1.81-dev libboost-json1.81-dev libcli11-dev libfmt-dev
  libjemalloc-dev libnghttp2-dev libprotobuf-dev libspdlog-dev libssl-dev
  libstdc++-12-dev libtomlplusplus-dev
)
readonly BUILD_PACKAGES=(
  "${LINKED_PACKAGES[@]}" ccache clang-19 lld-19 cmake ninja-build protobuf-compiler
  libbenchmark-dev libgmock-dev libgtest-dev librapidcheck-dev
)
readonly SANITIZER_PACKAGES=(libclang-rt-19-dev llvm-19)

# The peak memory of compiling a source file that includes Beast, with slack.
readonly JOB_MEMORY_BYTES=$((1536 << 20))

print_step() {
  echo "==> $*" >&2
}

exit_with_error() {
  echo "error: $*" >&2
  exit 1
}

# Prints the comment that follows the calling script's first line.
print_usage() {
  sed -n '1d; /^#/!q; s/^# \?//p' "$0"
}

# Exits unless the value $2 of the option $1 is a positive integer.
require_positive_integer() {
  [[ ${2-} =~ ^[1-9][0-9]*$ ]] ||
    exit_with_error "$1 is '${2-}', expected a positive integer"
}

run_apt_get() {
  local command=(env DEBIAN_FRONTEND=noninteractive
    apt-get -qq -o DPkg::Lock::Timeout=300 "$@")
  if ((EUID == 0)); then
    "${command[@]}" >&2
  elif command -v sudo >/dev/null; then
    sudo "${command[@]}" >&2
  else
    exit_with_error "sudo is absent; as root, run: apt-get $*"
  fi
}

# Installs those of the given Debian packages that are absent. apt-get replaces
# libboost1.74-dev, which conflicts with libboost1.81-dev.
install_packages() {
  local package status missing=()
  for package in "$@"; do
    status=$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) || true
    [[ $status == installed* ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  print_step "Installing ${missing[*]}"
  run_apt_get update
  run_apt_get install -y --no-install-recommends "${missing[@]}"
}

# Downloads the given Debian packages into the current directory.
download_packages() {
  # The download fails if the package lists are absent or outdated.
  apt-get -qq download "$@" 2>/dev/null ||
    { run_apt_get update && apt-get -qq download "$@"; }
}

# Puts Debian's etcd into the directory $1. Installing the package would also
# start a system service.
install_etcd() {
  [[ ! -x $1/etcd ]] || return 0
  print_step "Extracting etcd into $1"
  local staging_directory=$1/etcd-package
  rm -rf "$staging_directory"
  mkdir -p "$staging_directory"
  (
    cd "$staging_directory" || exit
    download_packages etcd-server
    dpkg -x etcd-server_*.deb .
  )
  mv "$staging_directory/usr/bin/etcd" "$1/etcd"
  rm -rf "$staging_directory"
}

# Makes $VIRTUAL_ENVIRONMENT hold the packages of scripts/requirements.txt.
install_python_tools() {
  local requirements=$REPOSITORY/scripts/requirements.txt
  local installed=$VIRTUAL_ENVIRONMENT/requirements.txt
  ! cmp -s "$requirements" "$installed" || return 0
  install_packages ca-certificates python3-venv
  print_step "Installing Python tools into $VIRTUAL_ENVIRONMENT"
  /usr/bin/python3 -m venv --clear "$VIRTUAL_ENVIRONMENT"
  "$VIRTUAL_ENVIRONMENT/bin/python" -m pip install --quiet --no-compile \
    -r "$requirements"
  cp "$requirements" "$installed"
}

# Prints how many jobs the cores and the memory allow, or $SIVF_JOBS if set.
get_job_count() {
  local memory_bytes cgroup_limit job_count core_count cpu_quota
  memory_bytes=$(($(awk '/^MemAvailable/ { print $2 }' /proc/meminfo) << 10))
  cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null) || true
  if [[ $cgroup_limit =~ ^[0-9]+$ ]] && ((cgroup_limit < memory_bytes)); then
    memory_bytes=$cgroup_limit
  fi
  core_count=$(nproc)
  cpu_quota=$(awk '$1 != "max" { print int($1 / $2) }' \
    /sys/fs/cgroup/cpu.max 2>/dev/null) || true
  if [[ $cpu_quota ]] && ((cpu_quota < core_count)); then
    core_count=$cpu_quota
  fi
  job_count=$((memory_bytes / JOB_MEMORY_BYTES))
  job_count=$((job_count < core_count ? job_count : core_count))
  echo "${SIVF_JOBS:-$((job_count > 0 ? job_count : 1))}"
}

# Builds sivf of the released commit $1, and prints its path.
build_released_binary() {
  local directory=$USER_CACHE_DIRECTORY/releases/$1
  if [[ ! -x $directory/sivf ]]; then
    print_step "Building release $1"
    rm -rf "$directory"
    mkdir -p "$directory/source"
    git -C "$REPOSITORY" archive "$1" | tar -x -C "$directory/source" &&
      "$directory/source/scripts/build" >/dev/null &&
      mv "$directory"/source/build/release/{etcd,sivf} "$directory" || return
    rm -rf "$directory/source"
  fi
  echo "$directory/sivf"
}

# Builds in build/$1 for the CMake preset $1. The other arguments go to Ninja.
# Waits for any other call that builds in the same directory.
build_targets() {
  local preset=$1 build_directory=$REPOSITORY/build/$1
  shift
  install_packages "${BUILD_PACKAGES[@]}"
  [[ $preset == release ]] || install_packages "${SANITIZER_PACKAGES[@]}"
  mkdir -p "$REPOSITORY/build"
  {
    flock 3
    if [[ ! -f $build_directory/build.ninja ]]; then
      cmake -S "$REPOSITORY" --preset "$preset" --log-level=WARNING >&2
    fi
    install_etcd "$build_directory"
    ninja -C "$build_directory" -j "$(get_job_count)" "$@" >&2
  } 3>"$build_directory.lock"
}
