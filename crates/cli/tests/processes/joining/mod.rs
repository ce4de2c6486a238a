//! Clusters that are founded and grown as the runbooks say, by hosts that share no file.

mod growth;
mod hosts;
mod shipped;
mod wiping;
