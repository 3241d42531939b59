package io.kestrel.gateway.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import io.grpc.Status;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.direct.Encoded;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code grpc.reflection.v1.ServerReflection}, which lets a tool such as grpcurl call the node with no .proto files. */
final class ReflectionService {
    private static final int LARGEST_REQUEST_BYTES = 4 << 10;

    private final List<String> serviceNames = new ArrayList<>();
    private final Map<String, FileDescriptor> filesByName = new HashMap<>();
    private final Map<String, FileDescriptor> filesBySymbol = new HashMap<>();

    private ReflectionService() {}

    static Service bind(AdmissionControl admission, List<Service> others) {
        var reflection = new ReflectionService();
        Service own = new Service(ServerReflectionGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus)
                .raw(
                        ServerReflectionGrpc.getServerReflectionInfoMethod(),
                        (stream, _, permit) -> reflection.new Session(stream, permit));
        others.forEach(reflection::describe);
        reflection.describe(own);
        return own;
    }

    private void describe(Service service) {
        serviceNames.add(service.name());
        describe(service.file());
    }

    private void describe(FileDescriptor file) {
        filesByName.put(file.getName(), file);
        for (List<? extends GenericDescriptor> symbols :
                List.of(file.getServices(), file.getMessageTypes(), file.getEnumTypes())) {
            for (GenericDescriptor symbol : symbols) filesBySymbol.put(symbol.getFullName(), file);
        }
        file.getDependencies().forEach(this::describe);
    }

    private ServerReflectionResponse answer(ServerReflectionRequest request) {
        var response = ServerReflectionResponse.newBuilder()
                .setValidHost(request.getHost())
                .setOriginalRequest(request);
        FileDescriptor file = request.hasFileByFilename()
                ? filesByName.get(request.getFileByFilename())
                : fileWith(request.getFileContainingSymbol());
        if (request.hasListServices()) {
            for (String name : serviceNames)
                response.getListServicesResponseBuilder().addServiceBuilder().setName(name);
        } else if (request.hasAllExtensionNumbersOfType()) {
            response.getAllExtensionNumbersResponseBuilder().setBaseTypeName(request.getAllExtensionNumbersOfType());
        } else if (file != null) {
            response.getFileDescriptorResponseBuilder().addAllFileDescriptorProto(withImports(file));
        } else {
            response.getErrorResponseBuilder()
                    .setErrorCode(Status.Code.NOT_FOUND.value())
                    .setErrorMessage("no such file or symbol");
        }
        return response.build();
    }

    /** A method or a nested type is in the file of whatever holds it. */
    private @Nullable FileDescriptor fileWith(String symbol) {
        for (var known : filesBySymbol.entrySet()) {
            if (symbol.equals(known.getKey()) || symbol.startsWith(known.getKey() + ".")) return known.getValue();
        }
        return null;
    }

    private static Set<ByteString> withImports(FileDescriptor file) {
        Set<ByteString> files = new LinkedHashSet<>(List.of(file.toProto().toByteString()));
        for (FileDescriptor imported : file.getDependencies()) files.addAll(withImports(imported));
        return files;
    }

    private final class Session implements GrpcStream.Listener {
        private final GrpcStream stream;
        private final Permit permit;
        private final Charge unsent;

        Session(GrpcStream stream, Permit permit) {
            this.stream = stream;
            this.permit = permit;
            this.unsent = stream.client().requests().open();
        }

        @Override
        public void onMessage(byte[] message, Charge charge) {
            try {
                permit.require();
                if (message.length > LARGEST_REQUEST_BYTES)
                    throw InvalidRequestException.tooLarge("request", "is too long to name a file or a symbol");
                byte[] answer = answer(RequestParser.parse(
                                ServerReflectionRequest.getDefaultInstance(), message, 0, message.length, charge))
                        .toByteArray();
                if (!unsent.tryGrow(GrpcStream.MESSAGE_BYTES + answer.length)) throw AdmissionControl.overloaded();
                stream.send(new Encoded(answer, answer.length));
            } catch (InvalidRequestException | UnavailableException e) {
                stream.close(GrpcServer.toStatus(e));
            } finally {
                charge.release();
            }
        }

        @Override
        public MessageReader.Skipper onNoRoom(int length) {
            stream.close(MessageReader.NO_ROOM);
            return MessageReader.Skipper.IGNORE;
        }

        @Override
        public void onHalfClose() {
            stream.close(GrpcServer.OK);
        }

        @Override
        public void onSent() {
            unsent.resize(stream.heldBytes());
        }

        @Override
        public void onEnd() {
            unsent.release();
        }
    }
}
