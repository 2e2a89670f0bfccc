package dev.weft.simulation.training.world;

import dev.weft.cluster.health.Measure;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.simulation.machine.EncodingRpc;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** One process's calls. A handler may run long after its caller has given up. */
final class SimulatedRpc extends EncodingRpc {
    private final World world;
    private final Server self;

    SimulatedRpc(World world, Server self) {
        this.world = world;
        this.self = self;
    }

    @Override
    public <Q, R> RpcMessage<R> exchange(Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
        if (world.scheduler.isInterrupted()) {
            throw new Unreachable(peer, "the call was interrupted", null);
        }
        var call = new Call(peer, endpoint.name(), Message.of(request));
        long sentAt = world.now();
        String calleeId = call.callee.id;
        self.traffic.begin(call.callee);
        call.send();
        if (endpoint.name().startsWith("job.") && world.network.misbehaves()) {
            call.send();
        }
        boolean answered = world.scheduler.await(call, timeout.toNanos(), () -> call.response != null);
        self.traffic.end(call.callee);
        if (!answered) {
            throw new Unreachable(peer, "no answer", new SocketTimeoutException());
        }
        RpcMessage<R> response = call.response.as(endpoint.responseType());
        world.witness.answered(self, calleeId, sentAt);
        return response;
    }

    private final class Call {
        private final Peer peer;
        private final Server callee;
        private final String endpoint;
        private final Message request;
        private Message response;

        Call(Peer peer, String endpoint, Message request) {
            this.peer = peer;
            this.callee = world.serversByAddress.get(peer.address());
            this.endpoint = endpoint;
            this.request = request;
        }

        void send() {
            Boot target = callee.boot;
            if (!callee.powered || !world.network.carries(self, callee) || world.network.callsToLose.remove(endpoint)) {
                return;
            }
            if (target == null || !(peer.id().equals(Peer.ANYONE) || peer.id().equals(callee.id))) {
                world.scheduler.spawn(world.ether, () -> reply(refusal()));
                return;
            }
            world.scheduler.spawn(target.life, () -> {
                dawdle();
                if (world.network.travel()) {
                    count(request);
                    Message answer = target.rpc.handles(endpoint) ? target.rpc.answer(endpoint, request) : refusal();
                    world.scheduler.spawn(world.ether, () -> reply(answer));
                }
            });
        }

        private Message refusal() {
            return Message.failed(new Unreachable(peer, "it refuses", null));
        }

        private void dawdle() {
            self.dawdle(Measure.TRANSFER);
            callee.dawdle(Measure.TRANSFER);
        }

        private void reply(Message answer) {
            dawdle();
            if (world.network.carries(callee, self) && world.network.travel()) {
                count(answer);
                response = answer;
                world.scheduler.signal(this);
            }
        }

        private void count(Message message) {
            self.traffic.carry(endpoint, message.bytes());
            callee.traffic.carry(endpoint, message.bytes());
        }
    }
}
