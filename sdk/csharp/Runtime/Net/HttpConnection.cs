using System;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading.Tasks;

namespace Edgeward.Net
{
    /// <summary>A connection to a node, and as much of HTTP/1.1 as one GET or one WebSocket handshake takes.</summary>
    internal sealed class HttpConnection : IDisposable
    {
        private const int MaxLineBytes = 16 << 10;
        private const int MaxHeaders = 200;
        private const int MaxBodyBytes = 16 << 20;

        private readonly Uri _node;
        private readonly byte[] _buffer = new byte[4096];
        private int _position;
        private int _count;
        private string[] _headers;

        public HttpConnection(Uri node, SocketStream raw, Stream stream)
        {
            _node = node;
            Raw = raw;
            Stream = stream;
        }

        public SocketStream Raw { get; }

        /// <summary>TLS over <see cref="Raw"/>, or for <c>http://</c> the same stream.</summary>
        public Stream Stream { get; }

        /// <summary>Sends a request, reads the response's head, and returns its status line.</summary>
        public async Task<string> GetAsync(string path, params string[] headers)
        {
            string head = $"GET {path} HTTP/1.1\r\nHost: {_node.Authority}\r\n{string.Join("\r\n", headers)}\r\n\r\n";
            byte[] request = Encoding.UTF8.GetBytes(head);
            await Stream.WriteAsync(request, 0, request.Length).ConfigureAwait(false);
            string status = await ReadLineAsync().ConfigureAwait(false);
            _headers = new string[MaxHeaders];
            for (int i = 0; i < MaxHeaders; i++)
            {
                _headers[i] = await ReadLineAsync().ConfigureAwait(false);
                if (_headers[i].Length == 0) return status;
            }
            throw new IOException("the response has too many headers");
        }

        /// <summary>The value of one of the response's headers, or null.</summary>
        public string Header(string name) =>
            _headers.FirstOrDefault(line => line?.StartsWith(name + ":", StringComparison.OrdinalIgnoreCase) == true)
                ?.Substring(name.Length + 1).Trim();

        public async Task<string> ReadBodyAsync()
        {
            var body = new MemoryStream();
            string length = Header("Content-Length");
            if (length != null)
            {
                await CopyAsync(body, int.Parse(length, CultureInfo.InvariantCulture)).ConfigureAwait(false);
                return Encoding.UTF8.GetString(body.ToArray());
            }
            while (true)
            {
                string chunkHead = await ReadLineAsync().ConfigureAwait(false);
                int size = int.Parse(chunkHead.Split(';')[0], NumberStyles.HexNumber, CultureInfo.InvariantCulture);
                if (size == 0) return Encoding.UTF8.GetString(body.ToArray());
                await CopyAsync(body, size).ConfigureAwait(false);
                await ReadLineAsync().ConfigureAwait(false);
            }
        }

        public void Dispose()
        {
            Raw.Dispose();
            Stream.Dispose();
        }

        private async Task CopyAsync(MemoryStream body, int count)
        {
            if (count < 0 || body.Length + count > MaxBodyBytes) throw new IOException("the response is too large");
            while (count > 0)
            {
                if (_position == _count) await FillAsync().ConfigureAwait(false);
                int part = Math.Min(count, _count - _position);
                body.Write(_buffer, _position, part);
                _position += part;
                count -= part;
            }
        }

        private async Task<string> ReadLineAsync()
        {
            var line = new StringBuilder();
            while (line.Length < MaxLineBytes)
            {
                if (_position == _count) await FillAsync().ConfigureAwait(false);
                char next = (char)_buffer[_position++];
                if (next == '\n') return line.ToString();
                if (next != '\r') line.Append(next);
            }
            throw new IOException("the response has a line that is too long");
        }

        private async Task FillAsync()
        {
            _position = 0;
            _count = await Stream.ReadAsync(_buffer, 0, _buffer.Length).ConfigureAwait(false);
            if (_count == 0) throw new IOException("the node closed the connection");
        }
    }
}
