//! A part of the lanes, whose transactions a replica serves to tails; see `docs/fan-out.md`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::LaneId;

/// A client holds one connection per shard for each tail.
pub const TAIL_SHARD_COUNT_MAX: u8 = 16;

/// The lanes whose ID modulo `count` is `index`. Its text is `NUMBER/COUNT`, from `1/4` to `4/4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TailShard {
    pub index: u8,
    pub count: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("shard={0:?} is not NUMBER/COUNT with 1 <= NUMBER <= COUNT <= {TAIL_SHARD_COUNT_MAX}")]
pub struct InvalidShard(String);

impl TailShard {
    /// Iterates over the `count` shards that together have every lane.
    pub fn iter_all(count: u8) -> impl Iterator<Item = TailShard> + Clone {
        (0..count).map(move |index| TailShard { index, count })
    }

    pub fn validate(self) -> Result<TailShard, InvalidShard> {
        let is_valid = self.index < self.count && self.count <= TAIL_SHARD_COUNT_MAX;
        is_valid.then_some(self).ok_or_else(|| InvalidShard(self.to_string()))
    }

    /// Requires a valid shard.
    pub fn contains_lane(self, lane: LaneId) -> bool {
        lane.to_index() % usize::from(self.count) == usize::from(self.index)
    }
}

impl fmt::Display for TailShard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", u16::from(self.index) + 1, self.count)
    }
}

impl FromStr for TailShard {
    type Err = InvalidShard;

    fn from_str(text: &str) -> Result<TailShard, InvalidShard> {
        let shard = text.split_once('/').and_then(|(number, count)| {
            let index = number.parse::<u8>().ok()?.checked_sub(1)?;
            Some(TailShard { index, count: count.parse().ok()? })
        });
        shard.ok_or_else(|| InvalidShard(text.to_owned()))?.validate()
    }
}

/// Encodes an optional shard as its text, for `#[serde(with)]`.
pub mod tail_shard_text {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

    use super::TailShard;

    pub fn serialize<S: Serializer>(shard: &Option<TailShard>, out: S) -> Result<S::Ok, S::Error> {
        shard.map(|shard| shard.to_string()).serialize(out)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<Option<TailShard>, D::Error> {
        let text = Option::<String>::deserialize(input)?;
        text.map(|text| text.parse().map_err(de::Error::custom)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_lane_is_in_exactly_one_shard_of_a_count() {
        for count in 1..=TAIL_SHARD_COUNT_MAX {
            for lane in (0..100).map(LaneId) {
                let holders = TailShard::iter_all(count).filter(|shard| shard.contains_lane(lane));
                assert_eq!(holders.count(), 1, "count={count}, lane={lane}");
            }
            assert!(TailShard::iter_all(count).all(|shard| shard.to_string().parse() == Ok(shard)));
        }
    }

    #[test]
    fn text_outside_the_limits_is_refused() {
        for text in ["", "1", "0/4", "5/4", "1/0", "1/17", "256/256", "-1/4", "1/4/4", "a/b"] {
            let error = text.parse::<TailShard>().unwrap_err();
            assert_eq!(error, InvalidShard(text.to_owned()));
        }
    }
}
