//! The memory that Linux's control groups leave this process: a container's limit, or a service's or its slice's.

use std::fs::read_to_string;
use std::path::Path;

/// Where one version of cgroups keeps its numbers.
struct Layout {
    root: &'static str,
    limits: &'static [&'static str],
    /// The line of `memory.stat` that leaves out the page cache, which makes way by itself.
    used: &'static str,
}

const V1: Layout =
    Layout { root: "/sys/fs/cgroup/memory", limits: &["memory.limit_in_bytes"], used: "total_rss " };
/// A process is killed at `memory.max`, and slowed to a crawl at `memory.high`.
const V2: Layout = Layout { root: "/sys/fs/cgroup", limits: &["memory.max", "memory.high"], used: "anon " };

/// The least that the process's own group or any above it has to spare. `None` if none has a limit.
pub fn spare_bytes() -> Option<u64> {
    let memberships = read_to_string("/proc/self/cgroup").ok()?;
    let spare = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let layout = match controllers {
            "" => V2,
            _ => controllers.split(',').any(|name| name == "memory").then_some(V1)?,
        };
        // A container may be told its host's name for a group that it sees as the root, where this ends.
        Path::new(group).ancestors().filter_map(|group| layout.spare_in(group)).min()
    };
    memberships.lines().filter_map(spare).min()
}

impl Layout {
    fn spare_in(&self, group: &Path) -> Option<u64> {
        let read = |file: &str| read_to_string(Path::new(self.root).join(group).join(file)).ok();
        let limit: u64 = self.limits.iter().filter_map(|file| read(file)?.trim().parse().ok()).min()?;
        let statistics = read("memory.stat").unwrap_or_default();
        let used = statistics.lines().find_map(|line| line.strip_prefix(self.used)?.parse().ok());
        Some(limit.saturating_sub(used.unwrap_or(0)))
    }
}
