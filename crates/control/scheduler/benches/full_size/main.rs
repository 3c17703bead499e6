//! The real scheduler on the plan of a 100 TB night, in virtual time.
//!
//! ```sh
//! cargo bench -p tidewater-scheduler --bench full_size -- spot seed=2 workers=200
//! ```
//!
//! [`model::Night`] lists the nights, and [`model::Settings`] what `name=value` can change. A night with faults is run after a
//! clean one, unless `clean_s` gives the time of that.

#[allow(dead_code)]
#[path = "../../tests/common/mod.rs"]
mod common;
mod model;

use model::{Night, NightResult, Settings};

fn main() {
    let mut settings = Settings { charges_leader: true, ..Settings::default() };
    let mut nights = Vec::new();
    let mut clean_s = None;
    for word in std::env::args().skip(1).filter(|word| word != "--bench") {
        match word.split_once('=') {
            Some(("clean_s", value)) => clean_s = Some(number(value)),
            Some((name, value)) => set(&mut settings, name, number(value)),
            None => nights.push((night(&word), word)),
        }
    }
    let clean_s = clean_s.unwrap_or_else(|| {
        let clean = model::run_clean(&settings);
        print("clean", &clean, clean.seconds);
        clean.seconds
    });
    for (night, name) in nights {
        print(&name, &model::run(&settings, night, clean_s), clean_s);
    }
}

fn number(text: &str) -> f64 {
    text.parse().unwrap_or_else(|_| panic!("{text} is not a number"))
}

fn night(word: &str) -> Night {
    let (name, value) = word.split_once(':').map_or((word, 0.0), |(name, value)| (name, number(value)));
    match name {
        "clean" => Night::Clean,
        "spot" => Night::Spot { notice: value },
        "churn" => Night::Churn { share: value },
        "one" => Night::Loss { share: 0.0, at: value },
        "third" => Night::Loss { share: 1.0 / 3.0, at: value },
        "all" => Night::Loss { share: 1.0, at: value },
        "leader" => Night::LostLeader { at: value },
        "newcomer" => Night::RoomyNewcomer { at: value },
        "leaders" => Night::LostLeaders { every: value },
        _ => panic!("there is no night {name}"),
    }
}

fn set(settings: &mut Settings, name: &str, value: f64) {
    match name {
        "seed" => settings.seed = value as u64,
        "workers" => settings.workers = value as usize,
        "splits" => settings.splits = value as u32,
        "ranges" => settings.ranges = value as u32,
        "disk_share" => settings.disk_share = Some(value),
        "result_share" => settings.result_share = value,
        "limit" => settings.limit = value,
        "trace_s" => settings.trace_s = Some(value),
        "charges_leader" => settings.charges_leader = value > 0.0,
        _ => panic!("there is no setting {name}"),
    }
}

fn print(name: &str, night: &NightResult, clean_s: f64) {
    let NightResult { outcome, seconds, report, leader, .. } = night;
    println!(
        "{name}: {outcome:?} after {seconds:.0} s, ratio {:.2}. {} maps, {} copies, {} passes, {} exclusions, {} full disks. Of the slots' time, \
         {:.2} stalled and {:.2} cancelled. The leader worked for {:.1?}, was lost {} times, and sent {:.1} million moves. Its longest \
         step took {:.1?}, at {:.0} s. It made {:.0} million operations, and at most {:.1} million in a step",
        seconds / clean_s,
        night.maps,
        night.copies,
        night.passes,
        report.excluded_workers.len(),
        night.full_disks,
        night.stalled_s / clean_s,
        night.cancelled_s / clean_s,
        leader.time,
        leader.losses,
        leader.moves_sent as f64 / 1e6,
        leader.longest_step,
        leader.longest_step_at.as_secs_f64(),
        leader.operations as f64 / 1e6,
        leader.most_operations_in_step as f64 / 1e6,
    );
}
