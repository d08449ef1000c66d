//! The memory that this process may use.

use std::path::Path;

use procfs::process::{MountInfo, Process};
use procfs::{Current, Meminfo, ProcessCGroup};

/// The limits of cgroup v2 and v1. Above `memory.high`, the kernel throttles the process.
const LIMIT_FILE_NAMES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// Returns the machine's memory, or the lowest limit of this process's cgroup and its ancestors.
pub fn read_memory_bytes() -> Option<u64> {
    let read_limit = || {
        let process = Process::myself().ok()?;
        read_cgroup_limit(&process.cgroups().ok()?.0, &process.mountinfo().ok()?.0)
    };
    let machine_bytes = Meminfo::current().ok().map(|info| info.mem_total);
    machine_bytes.into_iter().chain(read_limit()).min()
}

/// A cgroup without the memory controller has no limit files, and the limits of its ancestors still hold.
fn read_cgroup_limit(cgroups: &[ProcessCGroup], mounts: &[MountInfo]) -> Option<u64> {
    let read_mount_limit = |cgroup: &ProcessCGroup, mount: &MountInfo| {
        let is_v1 = cgroup.controllers.iter().any(|name| name == "memory");
        let is_own_hierarchy = match mount.fs_type.as_str() {
            "cgroup2" => cgroup.hierarchy == 0,
            "cgroup" => is_v1 && mount.super_options.contains_key("memory"),
            _ => false,
        };
        let path = Path::new(&cgroup.pathname).strip_prefix(&mount.root).ok();
        let directories = path.filter(|_| is_own_hierarchy)?.ancestors();
        let paths = directories.flat_map(|directory| {
            LIMIT_FILE_NAMES.map(|name| mount.mount_point.join(directory).join(name))
        });
        // The value `max` is no limit.
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    };
    let pairs = cgroups.iter().flat_map(|cgroup| mounts.iter().map(move |mount| (cgroup, mount)));
    pairs.filter_map(|(cgroup, mount)| read_mount_limit(cgroup, mount)).min()
}

#[cfg(test)]
mod tests {
    use procfs::{FromRead, ProcessCGroups};

    use super::*;

    #[test]
    fn limit_is_the_lowest_of_all_ancestors_in_either_cgroup_version() {
        let (v2, v1) = (
            ("0::/slice/service", "cgroup2 cgroup2 rw"),
            ("4:memory:/slice/service", "cgroup cgroup rw,memory"),
        );
        for ((cgroup, file_system), root, files, expected) in [
            (v2, "/", &[("slice/memory.max", "2000")][..], Some(2000)),
            (v2, "/", &[("memory.max", "2000"), ("slice/service/memory.high", "1000")], Some(1000)),
            (v2, "/", &[("slice/service/memory.max", "max"), ("other/memory.max", "1")], None),
            (v1, "/", &[("slice/memory.limit_in_bytes", "3000")], Some(3000)),
            (v1, "/slice/service", &[("memory.limit_in_bytes", "4000")], Some(4000)),
        ] {
            let directory = tempfile::tempdir().unwrap();
            for (name, value) in files {
                let path = directory.path().join(name);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, format!("{value}\n")).unwrap();
            }
            let line =
                format!("30 20 0:26 {root} {} rw - {file_system}", directory.path().display());
            let cgroups = ProcessCGroups::from_read(cgroup.as_bytes()).unwrap();
            let limit = read_cgroup_limit(&cgroups.0, &[MountInfo::from_line(&line).unwrap()]);
            assert_eq!(limit, expected, "{files:?}");
        }
    }
}
