//! Divides the banks of a workload among the parts of a run.

use std::str::FromStr;

use anyhow::{Result, ensure};

use crate::load::compute_bank_shares;
use crate::workload::Workload;

/// Part `number` of `count`. Numbers start at 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(super) number: u16,
    pub count: u16,
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Part, String> {
        let parse_part = |(number, count): (&str, &str)| {
            Some(Part { number: number.parse().ok()?, count: count.parse().ok()? })
        };
        (text.split_once('/').and_then(parse_part))
            .filter(|part| (1..=part.count).contains(&part.number))
            .ok_or_else(|| "expected I/N with I from 1 to N, such as 2/3".to_owned())
    }
}

impl Part {
    pub(super) fn get_index(self) -> usize {
        usize::from(self.number - 1)
    }

    pub(super) fn iter_all_parts(self) -> impl Iterator<Item = Part> {
        (1..=self.count).map(move |number| Part { number, ..self })
    }

    /// Returns the prefix of the ID of this part's end marker.
    pub(super) fn get_marker_prefix(self) -> String {
        format!("end-{}", self.number)
    }

    /// Returns the indexes of this part's banks. If the part count is a multiple of the region
    /// count, parts take the regions in rotation. Each bank, the busiest of its region first, goes
    /// to the eligible part with the least traffic.
    pub(super) fn select_banks(self, workload: &Workload) -> Result<Vec<usize>> {
        let (part_count, region_count) = (usize::from(self.count), workload.topology.regions.len());
        let bank_count = workload.traffic.bank_count as usize;
        ensure!(
            part_count <= bank_count,
            "part_count={part_count} exceeds bank_count={bank_count}"
        );
        let group_count = if part_count.is_multiple_of(region_count) { region_count } else { 1 };
        let (mut part_shares, mut bank_indexes) = (vec![0.0; part_count], Vec::new());
        for (bank_index, share) in compute_bank_shares(workload).into_iter().enumerate() {
            let part_index = (bank_index % group_count..part_count)
                .step_by(group_count)
                .min_by(|&first, &second| f64::total_cmp(&part_shares[first], &part_shares[second]))
                .expect("every group has a part");
            part_shares[part_index] += share;
            if part_index == self.get_index() {
                bank_indexes.push(bank_index);
            }
        }
        Ok(bank_indexes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_partition_the_banks_by_region_and_traffic() {
        let workload = Workload::from_toml("seed = 1\nphases = [{ duration_s = 1, rate = 9 }]");
        let workload = workload.unwrap();
        let shares = compute_bank_shares(&workload);
        for count in [1, 2, 3, 6] {
            let mut all_banks = Vec::new();
            for part in (Part { number: 1, count }).iter_all_parts() {
                let banks = part.select_banks(&workload).unwrap();
                let share: f64 = banks.iter().map(|&index| shares[index]).sum();
                assert!((share * f64::from(count) - 1.0).abs() < 0.01, "{part:?}: share={share}");
                assert!(count < 3 || banks.iter().all(|index| index % 3 == part.get_index() % 3));
                all_banks.extend(banks);
            }
            all_banks.sort();
            assert_eq!(all_banks, Vec::from_iter(0..900));
        }
        assert!(["0/3", "4/3", "3", "1/x"].iter().all(|text| text.parse::<Part>().is_err()));
    }
}
