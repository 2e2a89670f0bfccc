package dev.weft.trainer.job.seating;

import dev.weft.trainer.job.protocol.Report;
import dev.weft.trainer.job.steering.Worker;
import dev.weft.trainer.model.Model;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One epoch as the {@link Usher} sees it: who sits where, what they have shown, and who is to follow them. */
public final class Sitting {
    final Model model;
    final Balancer balancer;
    final Observations observations;
    private List<Worker> considered;
    private Optional<Seating> successor = Optional.empty();

    Sitting(Model model, Balancer balancer, Seating seating, List<Worker> considered) {
        this.model = model;
        this.balancer = balancer;
        this.observations = new Observations(seating);
        this.considered = considered;
    }

    public Seating seating() {
        return observations.seating();
    }

    public void hear(Report report) {
        observations.add(report.node(), report.profile(), report.exertion());
    }

    public List<NodeProfile> profiles() {
        return observations.steady();
    }

    /** The workers that the planner has had its look at, seated or not. */
    synchronized List<Worker> considered() {
        return considered;
    }

    synchronized void keepDespite(List<Worker> offered) {
        considered = isEnding() ? considered : offered;
    }

    synchronized void giveWayTo(Seating next, List<Worker> offered) {
        successor = Optional.of(next);
        considered = offered;
    }

    synchronized boolean isEnding() {
        return successor.isPresent();
    }

    /** A plan made before a node came or went is of no use: nobody would ask about the newcomer again. */
    synchronized Optional<Seating> successorAmong(List<Worker> trusted) {
        return successor.filter(
                next -> Set.copyOf(considered).equals(Set.copyOf(trusted)) && trusted.containsAll(next.workers()));
    }
}
