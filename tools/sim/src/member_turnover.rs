//! A fleet whose members vanish with their disks, and whose replacements have new addresses. No operator acts.

use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};

use crate::Invariant;
use crate::clients::{Client, TABLES};
use crate::executor::Sim;
use crate::faults::{silencing, stop};
use crate::machine::Disk;
use crate::world::World;

/// Each loss follows as soon as the last one's member is removed, so a removal that comes too early loses a file.
pub async fn replace_members(sim: Sim) {
    sim.world().faults.active += 1;
    let workers = sim.with(|world| world.scenario.workers);
    let shrinks_by = usize::from(workers > 5);
    for step in 0..2 * workers + shrinks_by {
        sim.until(has_healed).await;
        check_replicas(&sim).await;
        let victim = choose_victim(&mut sim.world());
        let loss = async {
            if sim.chance(0.5) {
                stop(&sim, &[victim]).await;
            }
            destroy(&mut sim.world(), victim);
            sim.sleep_ms(0..5000).await;
            if step < 2 * workers {
                let replacement = sim.world().add_machine();
                sim.world().start(replacement);
            }
            sim.until(has_healed).await;
        };
        silencing(&sim, vec![victim], None, loss).await;
        sim.world().recorder.count("members removed without an operator", victim);
    }
    sim.world().faults.active -= 1;
}

/// Destroys all three holders of a saved file without notice, the last one `delay` after the others. The file must survive.
pub async fn lose_holders(sim: Sim, delay: Duration) {
    /// Nothing is repaired while there is no leader.
    const ELECTION: Duration = Duration::from_secs(2);
    sim.world().faults.active += 1;
    sim.sleep_ms(0..5000).await;
    let mut client = Client::new(sim.clone());
    if let Some(opened) = client.open_table(TABLES[0]).await {
        if let Some(file) = opened.manifest.files.first() {
            let mut victims =
                Vec::from_iter(file.holders.iter().map(|holder| sim.world().machine_of[holder]));
            victims.shuffle(&mut sim.world().random);
            let loss = async {
                let mut last_goes_at = Duration::ZERO;
                for &victim in &victims[..2] {
                    sim.sleep_ms(0..500).await;
                    let leads = sim.with(|world| world.machines.leader().is_none_or(|(at, _)| at == victim));
                    last_goes_at = last_goes_at.max(sim.now() + delay + ELECTION * u32::from(leads));
                    destroy(&mut sim.world(), victim);
                }
                sim.sleep(last_goes_at - sim.now()).await;
                {
                    let world = &mut *sim.world();
                    destroy(world, victims[2]);
                    world.recorder.count("files that outlived all their holders", file.id);
                    if world.history.files[&file.id].fewest_left == 0 {
                        world
                            .recorder
                            .violate(Invariant::Saved, format!("file {} was copied too late", file.id));
                    }
                    for _ in &victims {
                        let replacement = world.add_machine();
                        world.start(replacement);
                    }
                }
                sim.until(has_healed).await;
            };
            silencing(&sim, victims.clone(), None, loss).await;
        }
        client.close(opened).await;
    }
    sim.world().faults.active -= 1;
}

fn destroy(world: &mut World, victim: usize) {
    world.cut_power(victim);
    world.swap_disk(victim, Disk::default());
    world.machines[victim].is_gone = true;
}

fn choose_victim(world: &mut World) -> usize {
    let leader = world.machines.leader().map(|(at, _)| at);
    let oldest = world.machines.present().next();
    leader.into_iter().chain(oldest).choose(&mut world.random).expect("some machine is present")
}

fn has_healed(world: &mut World) -> bool {
    world.machines.leader().is_some_and(|(_, leader)| {
        let membership = leader.membership();
        let votes = |at| {
            world.machines.consensus(at).and_then(|it| it.id()).is_some_and(|id| membership.is_voter(id))
        };
        membership.is_stable()
            && membership.len() == world.machines.present().count()
            && world.machines.present().all(votes)
    })
}

async fn check_replicas(sim: &Sim) {
    let mut client = Client::new(sim.clone());
    for table in TABLES {
        let Some(opened) = client.open_table(table).await else { continue };
        for file in &opened.manifest.files {
            if sim.with(|world| world.history.files[&file.id].fewest_left == 0) {
                sim.world()
                    .recorder
                    .violate(Invariant::Saved, format!("the turnover has lost file {}", file.id));
            }
        }
        client.close(opened).await;
    }
}
