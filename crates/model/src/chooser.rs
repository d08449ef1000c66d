//! Chooses the actions of a random execution.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use stateright::Chooser;

use crate::configuration::Configuration;
use crate::model::Action;
use crate::node::Input;
use crate::state::State;

/// Favours deliveries and syncs, by a probability drawn for each execution. A uniform choice would
/// spend the whole budget before the first election ends.
#[derive(Clone)]
pub struct ProgressChooser;

impl Chooser<Configuration> for ProgressChooser {
    type State = (Xoshiro256PlusPlus, f64);

    fn new_state(&self, seed: u64) -> Self::State {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let progress_probability = random.random_range(0.6..0.98);
        (random, progress_probability)
    }

    fn choose_initial_state(&self, _: &mut Self::State, _: &[State]) -> usize {
        0
    }

    fn choose_action(&self, state: &mut Self::State, _: &State, actions: &[Action]) -> usize {
        let (random, progress_probability) = state;
        let is_progress = random.random_bool(*progress_probability);
        let indexes = (0..actions.len()).filter(|&index| {
            matches!(actions[index], Action::Step(_, Input::Deliver(_) | Input::Sync))
                == is_progress
        });
        indexes.choose(random).unwrap_or_else(|| random.random_range(0..actions.len()))
    }
}
